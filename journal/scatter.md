# Asking the shards

## Problem

A census makes two rounds of calls, and the slowest 1% of censuses is the figure that matters, also
while a node is dead or paused. A count must not take any range twice, and a listing must survive a
replica that dies half-way. No measurement prompted the first design; the later changes each had one.

## Exactly once

Three ways were weighed on paper.

| way | for | against |
| --- | --- | --- |
| one reply for each range | simple | 9,000 counts for each of a node's ranges, where one sum would do |
| a tree of tasks, each finished by its first try or by all its hedges | never drops work | listings need a second mechanism |
| every reply lists its ranges and a part number | one rule for seeks, sums, rows and relays | a sum that repeats one range is dropped whole |

The third was built. A reply is taken only if all its ranges are open and expect that part. Everything
else follows from one invariant, that an open range has a call that is not overdue. It is also why a
relay of the merge tree needs no protocol for failure: whatever it leaves out is asked for directly.

## When to hedge

Hedging after a fixed delay cannot tell a paused node from a count of ten million hits, and would
double the load exactly when nodes are busy. So a call that is 20 ms old triggers a ping, which the
node answers on its network thread. Silence for 60 ms moves the call and marks the node for later
queries. A node that answers pings is hedged only past four times the call's estimate, and for one
call in twenty. The three constants were chosen so that two rounds fit in 500 ms; they were not tuned.

On a hundred busy machines they were wrong: see [scale](scale.md). The 20 and 60 ms are now the least
values, pings travel on the stream, and a call that lags far behind its fellows is hedged too.
[Peers' health](peers-health.md) has the rules that replaced these.

## Which replica

With up to 250 replicas of a range, a random choice would connect every pair of nodes. Three orders were
weighed on paper. Taking replicas by position is even, but changes every gateway's peers when one
replica drops out. A hash ring is stable, but very uneven. A hash of gateway and node is stable and
fairly even, and was built: a gateway takes the one of its first three sound replicas that has been
quickest lately. At saturation, 100 nodes each used 42 to 55% of a core.

## Seek or scan

The size of a seed's ranges says nothing of repeats, which are a few keys with very many entries. So
the seek itself is the estimate: shards stop at the number of candidates where a scan would be
cheaper, and the gateway scans. Falling back for a whole request was wrong for lists, since one repeat
would send 2,047 other motifs to the scan. Such a request is now split in eight until the repeat is
alone.

## The cost of a call

The first version made one gRPC call for each request, also to its own node. The guess was 0.5 ms for
a census, from 130 µs a call. It took 4.7 ms on three nodes pinned to a core each (64 genomes of 2 Mb,
400 censuses a second, `perf`, on a machine with a load average near 70). The index was about 5% of
that. The network thread was 36%, mostly making, naming and closing HTTP/2 streams.

Now one long-lived stream carries all of a gateway's calls to a node, and its own node is called with
no socket. That meant writing back-pressure again (four batches a call), and a large reply can delay a
small one behind it; pings at first kept calls of their own for that reason.

The other surprise was the compiler. Eight fresh nodes had used 137 CPU s each after a load and a minute of
traffic. C2 compiled the whole query path once for each of five Helidon methods that wrap it, 2.3 to
3.7 s each. Under `ThreadPriorityPolicy=1` it also ran ahead of queries.

Three one-core nodes, 100 genomes of 4 Mb, 300 censuses a second from cold, one run each, load average
44 to 75. The noise is large, and the rows are evidence of direction only.

| | C2's CPU s on one node at 40 s | p50 at 10 to 20 s | p50 at 50 to 60 s | CPU s of the last 10 s |
| --- | --- | --- | --- | --- |
| a call for each request | 28 | 3,135 ms | 14 ms | 20.4 |
| the same, C2 only for the index | 11 | 3,961 ms | 27 ms | 17.9 |
| one stream | 30 | 110 ms | 3.6 ms | 14.2 |
| one stream, no inlining of the frameworks | 22 | 16 ms | 5.3 ms | 15.5 |

Keeping C2 from the frameworks saved most compile time but left the warm path slower for good. Barring
only their inlining was kept. An earlier try at this comparison, with the nodes not pinned and a load
average of 157, timed out 80 to 90% of the queries under every setting and showed nothing.

## What a second reader found

- After a partition healed, pings used a new connection while the stream sat in TCP's back-off on the
  old one, so the node looked well and answered nothing. A failed ping now abandons the stream.
- One early "overloaded" from any replica turned a later missing range into a 429 that named nothing.
  Refusals are now kept for each range.
- Each suffix node could return the whole limit of candidates: 24 times 16 MB for one query.
- Stalled listings could hold all of a shard's threads.

## Damage after a file was checked

A file is checked whole when first opened, but it is mapped, so a later write shows at once. Checking
blocks at each read would cost a second cache miss for each probe of a seek; that was not built.
Instead a shard compares each file's modification time after reading and before it replies, which was
3% of a node's CPU in the profile above. That catches every write through the file system. A bit that
flips beneath it is caught only by the next scrub, unless the file system has checksums.
That gap has since been closed by [checks on read](checks-on-read.md).
