# A flood of new TLS connections fails other users' queries

**State:** fixed
**Test:** `HandshakeFloodTest`, and the harness's `FLOOD`

The fault harness found it, and its rule was then eased. With the rule back and nodes pinned to a core each, it showed in the first run.

## Cause

Each connection computed its handshake at once, on a virtual thread of its own. With 1,380 of them, open connections waited for a carrier behind them all, and a new one came last. The client allows a connection 5 s, handshake included, and then asks whether the node is running. The node still computed the handshakes of those that had left.

## Fix

- A node computes four handshakes a core at a time. Addresses take turns, and each one's newest connection goes first. One whose client has left is dropped uncomputed. No turn is held while a client is awaited.
- A client whose connection times out tries again, up to 12 times, if that node has replied to any of its calls or health checks meanwhile. A dead or paused node costs what it did.

Helidon has no place to step in before a handshake, so the gate is the socket factory of a TLS context that wraps the real one.

## Tries

`faults run --seed 4105 --nodes 3 --only FLOOD --isolate --cores …`, one run each. Other work shared those cores, at a load average of 50 to 100 on 17, so the rows compare only roughly.

| build | floods | other users' queries that failed | their longest | the flood's that failed, but for 429 |
| --- | --- | --- | --- | --- |
| before | 2 | 4 | 16.9 s | 2,842 |
| the gate alone | 3 | 0 | 3.4 s | 4,916 |
| and the client tries again after a passed health check | 2 | 1 | 13.5 s | 265 |
| and after any reply | 3 | 0 | 8.5 s | 0 |

Seed 6003 on five nodes then kept every rule through four floods, with a longest query of 3.2 s.

I took the health check for proof enough that a node lives. But it needs a connection too, and a burst buries that like any other.

Without the gate, its test saw 272 handshakes at once. Without the client's part, its test got "Cannot connect".

## Cost

Other users wait longer than with the gate alone, since the flood's queries now get in.

## A flood from one's own address

That fix left a client at the flood's own address, as behind one proxy, to be buried by a burst that followed it. If its health check was buried too, it gave up on the node after 5 s. And an upload's connection was not tried again at the same node.

- Every fourth turn of an address goes to its oldest connection. So a connection waits for at most four turns for itself and each one ahead of it, whatever follows.
- The node refuses at once, without a turn, whatever does not begin like TLS. A client whose health check has gone unanswered for 2 s sends one such byte. The refusal shows that the node runs, and no flood of handshakes can bury it. A dead or paused node still costs 5 s.
- Uploads connect again like other calls. The JDK reads no body before it has a connection.

The three tests for this failed before, two of them with "Cannot connect".

## Abandoned handshakes

We wrote above that no flood can bury the one-byte check. An independent model-run tester of that fix showed that one can, in three runs of four. A connection whose client had left kept its place until its turn, so bursts of abandoned handshakes filled the node's 4,096 places, and the check waited in the kernel's backlog. `query` and `load` then said "Cannot connect" after 12 to 15 s.

A waiting connection now looks for a hang-up after 10 ms, and then ever more rarely, down to twice a second. It leaves the line at once if it finds one. A shared selector would notice sooner, but needs a thread and a hand-over of each channel. A limit on the wait would drop patient clients too.

`abandonedHandshakeGivesUpItsPlaceBeforeItsTurn` failed before. It now gives out no turn at all, where it used to sleep and hope that none came.

One node on one shared core got 4,000 hellos a second for 50 s, each abandoned after 0.3 s. The load average was about 90, and there was one run each. No `query` failed in either, so these runs show the full places but not the tester's "Cannot connect".

| | the node's open files, 158 of them at rest | queries beside the flood, and the longest |
| --- | --- | --- |
| before | over 4,000 in 14 of 19 looks | 19, 4 s |
| after | at most 1,886 in 23 looks | 23, the first 6 s and then 2 s |

Seed 4105 on three nodes then kept every rule through 16 floods.

## Limits

Before a handshake nothing but the address tells users apart, so a client at the flood's address shares its delay. One that connects only once, with a short limit, can time out. A hang-up behind a hello of over 4 KiB is not seen before its turn.
