# The bottlenecks met on the way to 9,000 genomes

## What could be had

The plan was 25, 100, 400 and 1,000 machines. For the first hour in which the system could run, no
machines could be started at all; then a request for 100 gave 70, one of which was lent to the fault
runs. So there is one large size, 69, and no curve from 25 to 1,000. The current figures are in
[scaling](../docs/scaling.md); this page has what they taught.

## 100 nodes on one machine

At `2bf2d98`, with the JIT held to its first tier, on 32 cores that other work already filled:

| | after `up` | after loading 100 × 10 Mb | under queries |
| --- | --- | --- | --- |
| threads on a node, median / most | 42 / 55 | 56 / 75 | 92 / 118 |
| sockets on a node | 10 / 111 | 202 / 204 | 163 / 327 |

`up` took 145 s and 1,009 CPU s. An idle node used 3% of a core, and the load took 100 s. Then 100
censuses a second drove the load average to 770, and all 2,000 timed out. That shows nothing about
queries, except that 100 cold JVMs do not fit on this machine.

The sockets do show something. One load made every pair of nodes connect, both ways, because each
range's builder pulls from every node that took an upload. That is all-to-all up to the size of the
batch. The relays that keep the suffix shuffle from it do not cover uploads. It is not fixed.

## 69 machines

1. **Cold JVMs.** At 600 censuses a second on 1,000 samples, the median was 3 to 4 s for the first
   30 s, in which 46 queries failed, and mostly 30 to 50 ms after a minute. C2 had used 29 of one node's first 102 CPU s. Each node must
   compile the same code for itself, while it sees only a 69th of the traffic.
2. **Calls.** Once warm, the network thread was the busiest by far: 15% of a core at 9 censuses a
   second for each node, with 9% more in the machine's tunnel and 13% stolen by its host. The heavy
   lane, which does the large counts, had used at most 2 s of a node's 219 to 463. We had expected
   repeats to set the limit, and sized the merge tree and the lanes for them. It is the ordinary census
   that does: stride 4 saves bytes, and pays for them with some 28 suffix ranges a query.
3. **Leases.** A voter's network thread used 140 to 162 s against 54 to 105 elsewhere. Each node made
   a gRPC call of its own to each voter about twice a second. [Relays](version-reads.md#relays) ended that.
4. **Overload does not end by itself.** At 1,000 a second the cluster gave about 190 answers a second,
   a third of what it gives when offered 600. We suspect, but did not show, two loops: calls older than
   20 ms draw pings, which are dearer than the calls; and the generator drops a connection at each
   time-out and makes a new TLS handshake.
5. **Loads starve.** Their threads run at nice 12 so that queries come first. On a core that queries
   keep busy they then hardly run: batch 38 had not committed after 170 s of traffic, when a node was killed.
6. **Uploads hurt the tail.** The sender ran on the node's own core, a fresh JVM for each batch. For
   70 s after all 69 began, p99 was 1.2 to 3.1 s, and in the first 10 s 15 queries failed with
   `NO_QUORUM` or `RANGES_UNAVAILABLE` with no fault at all. Then it fell to 0.2 to 0.4 s, we think
   because the uploads were over.
7. **One command is not one sender.** A restarted node loses its uploads. `load` sends them again, but
   `synth --commit` has only receipts and cannot; that share had to be staged anew.

## What to try next, in order

- **Keep the suffix array on few nodes.** It is 3.9 GB here. Eight groups of replicas would hold it, so
  a seek would call at most eight nodes whatever the cluster's size. More copies of those groups, not
  more ranges, would then add rate.
- Carry pings on the streams that exist, and set the 20 ms from the measured wait.
- Give builds a guaranteed share of a core, rather than what is left.
- Train the JVM's ahead-of-time cache on real traffic, so that a node starts with its profiles.
