# The bottlenecks met on the way to 9,000 genomes

## What could be had

At first a request for 100 machines gave 70, one of which was lent to the fault runs, so the first
design was measured on 69. The second ran on 25, 100, 400 and 960, and at last on 995; the limit of
1,000 machines had to hold the clients too. Those figures are [at the end](#the-figures-of-release-010); this page has what they
taught, in order.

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
batch. The relays that keep the suffix shuffle from it do not cover uploads. Above 128 peers they
now do ([load protocol](load-protocol.md)).

## 69 machines

At `9ac787d` the peak was 600 censuses a second, and 1,000 beside a load collapsed: 81% timed out.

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

## 100 machines, after those were mended

The suffix array now lives in [few groups of many replicas](placement.md), leases go through relays,
nodes start from a trained cache, and senders are long-lived and on other machines. The first run, at
`d402b45` with 2,400 samples and a load going, held 1,000 a second with a p99 of 81 ms. At 6,200
samples it was 126 ms, and the cluster saturated near 1,900 a second. Each step below is one run.

1. **Every call carried 11 kB.** At saturation a node handled 18,000 TCP segments a second for 20
   censuses, which calls alone could not explain. The sockets' counters showed 130 kB of requests for
   each census. A scan names which generation of a track each sample has, and did so by one bitmap for
   each batch, so its size grew with batches times samples. No test had 30 batches and thousands of
   samples. As runs of sample ids it is a few hundred bytes; a census then sent 23 kB, and the cluster
   saturated at 2,450 with 8,200 samples. Other changes landed between the two runs.
2. **Pings.** A census still sent about 13 messages where 5 were expected. Calls on busy machines
   outlast 20 ms, so most drew a ping, and some a second call. On 25 machines a link's limit of one ping
   in 100 ms hid this, as links are few. Patience is now six times the gateway's mean delay, from 20 to
   120 ms. The peak went from 2,200 to 3,400 on 100 machines, and from 1,200 to 1,300 on 25. The p99 at
   1,000 a second did not move (112 and 114 ms). It costs up to 480 ms to notice a silent node in a
   saturated cluster, where it took 80.
3. **A batch took 15 to 27 s while the median builder worked for 3.** A chart of each node's busiest
   thread, second by second, showed why. A range's builder was also its merger, so each build waited for
   the slowest merge; all replicas repeated a suffix merge in the same four seconds; and one sender in
   five got no turn for 400 s. With mergers apart from builders, staggered merges and turns in order, a
   batch takes 13 s.
4. **Cold connections.** The first traffic after a restart of all nodes failed 93 of 12,000 censuses.
   We suspected that giving up a silent connection after 2 s restarted handshakes that were merely slow.
   With 10 s for a node never yet heard, the same step failed none. But after 300 nodes joined, 2%
   failed, and two gateways went on failing for most of a minute. The cause showed only on 960.

Three guesses were wrong or unproved.

- gRPC's window tuning was thought to add a ping to each message. Eight nodes on one machine sent 10.0
  segments a census with it and 9.6 without, with other changes included, so it was left on.
- False candidates were thought to explain the 13 messages. The planner's own model gives 0.12 a census
  on this array, and pricing one at a whole call saves 0.08 for twice the reads. More likely, a locus is
  in several families, because a rare variant moves an anchor ([counting](counting.md) found 12); a census with
  hits takes 17 ms, and one without 10. The calls were not counted by kind.
- Hedging a call that lags behind the rest of its scatter should shorten a repeat's wait for 32 nodes.
  It landed with other changes, so its own effect is not known.

## 400 and 960 machines

Adding 300 nodes took under a minute for the catalog, and at most four for the copies. The rate for
each machine fell from 34 to 28 a second, though a census makes no more calls. We did not profile
that. Each gateway has its own regular peers, so a node may have more connections, each used more rarely.

The 560 further nodes had joined and filled within two minutes. Thirteen generators then reached 24,000
a second with a p99 near 420 ms, and 3.4 million answers held no wrong count among those checked. But
0.2 to 1.8% failed at every rate, and 7% as a load began just after the highest rate.

The failures first looked random, about three for each of 30 to 40 gateways. But a failure takes 5 s,
so three in 17 s is a connection on which every query fails; the generator's other connections took up
the traffic and hid it. One such gateway had 958 outgoing connections and had opened 9,138. A gateway
taken for comparison had 214 and 2,298, itself far more than the hundred that were meant.

The rule "pass over a suspect replica" is safe with three replicas. With 240, a handshake that outlasts
the patience makes its node suspect, which starts a handshake with the next, and so on, all on the one
network thread that must also read the answers.

### Stuck gateways

| option | judged |
| --- | --- |
| A replica that is being connected to keeps its place among a gateway's three (`13de73d`) | It stops one range from drawing a chain of handshakes, but not the reconnection of links that were given up, which may have been most of the 9,138. Removed again. |
| Handshakes on another thread than answers | One core does both anyway. Not built. |
| Connect to all regular peers before reporting ready | It helps only at the start, and placement changes later. Not built. |
| **Three rules together** (`c13148d`) | Below. |

1. A gateway has at most eight handshakes under way, four of them ahead of need. A node that stays
   silent for a second gives up its place, or a few dead ones would hold them all.
2. A connected replica is preferred until it is 200 ms behind.
3. Time in which the gateway's own network threads did not run is no evidence against another node. A
   timer on those threads measures it.

The test for the third rule found a plain bug. A link given up after 2 s of silence counted as a
*refusal*, so a range was declared lost after 2 s where the manual promised 5. That may also be what
failed one query of a starved node in [the second check](fault-findings.md).

On 100 machines with 8,000 samples, traffic straight after the load and with no ramp then failed none
of 62,525 censuses, where the same start had failed 93 of 12,000. A node had about 99 connections each
way and had opened 525 in all, loads included.

## Files larger than memory

A process took all but 500 MB of each node's memory. Throughput fell to about 20 answers a second. The
disks' read-ahead was 2.5 to 8 MB, which a page fault in a mapped file reads whole. With 8 kB the
cluster reached 340 a second, though from a cold start whose first half-minute failed altogether,
probably because a file is read whole at first use.

Asking operators to set the read-ahead would slow merges and copies, and is no default. Since `321043f`
a file has two mappings, which share their cached pages. Queries use one that is advised as random, and
check only the blocks that they read. Merges, sweeps and copies use the other. The same trial, with the
disks' read-ahead left alone, then held 1,600 a second at a p99 under 75 ms. That is not all the
advice's doing: the files were a fifth smaller, the machines were faster that day, and their hosts may
have cached the disks.

## With landmarks, up to 995 machines

The next run had [landmarks](landmarks.md) and the three rules above. It grew one cluster from 25 machines to 995.

| | `45ec737`, a day earlier | `e29e25b` |
| --- | --- | --- |
| peak on 25, 100 and 400 machines | 1,300, 3,400 and 11,000 | 3,500, 8,000 and 30,000 |
| p99 at 1,000 a second on 100 | 114 ms | 46 ms |
| failed in the first 17 s after 300 nodes joined | 2% | none |
| failed at 10,000 a second on some 1,000 machines | 0.9 to 7% | none of 500,000 |

**The gain in rate is not the code's alone, and we could not tell how much of it is.** We tried to, on the
same 25 machines, in this order:

| minute | build | data | peak | p50 at 2,400 a second, ms |
| --- | --- | --- | --- | --- |
| 0 | landmarks, with short reads on the network thread | cut by landmarks | 5,500 | 4 to 5 |
| 20 | the same without landmarks | loaded anew | 3,000 | 20 to 21 |
| 30 | landmarks, short reads taken out again; two ramps | the first | 3,000 (3,500 not tried), then 3,500 | 9 to 10 |
| 35 | the first build again | the first | 3,500 | 25 to 27 |

After the second row we believed that landmarks gave 1.8 times the rate. After the third we believed that
[taking out the short reads](admission.md) had cost a third. The fourth row undid both: one build and one
set of files gave 5,500 and 3,500. Either the hosts got busier, or a restart costs something that minutes
of traffic do not win back. The paired runs on one machine in [landmarks](landmarks.md) are the better
evidence. The bytes do not depend on the machines: suffixes fell from 4.22 GB to 2.52, and bins from 8.20 to 7.55.

The same drift blurs the share of linear. From 5,500 it would be 36% at 100 machines, not 57%. In both
runs the loss lies between 25 and 100, where the cover of the bins grows from nine nodes to 32.

Two other things showed.

- **Overload is a cliff.** One step past the peak, p99 goes from 0.2 s to several seconds, and the first
  errors are mostly deadlines, not 429s. Admission sees only the gateway's own queue, not the shards'.
- **Faults starve loads.** A sender spread 200 uploads over 20 nodes, and a build under traffic takes about
  50 s. With a fault every 20 to 40 s, senders had to send some samples again six times, and one batch
  committed in 170 s. Three followed within 40 s of the end. A pause of 10 s is enough to count a node's uploads as lost.

The run on 995 was cut short by its cost: adding the machines and copying the program to them took twelve
minutes, which left 75 s. So it shows cold nodes under traffic, but neither a commit nor a peak.

## What to try next, in order

- Fewer groups of bins where memory allows: 25 machines, with a cover of nine, give 1.75 times as much
  for each core as 100 with a cover of 32. It would lengthen the census of 10 million hits, which has little to spare.
- Keep the ranges that a build has finished when one node fails, and wait a few seconds for a paused node's uploads.
- Hold queries back a little for a waiting build, so that loads have a guaranteed share.
- Let shards' delays feed admission, so that overload gives 429s early.

## The figures of release 0.1.0

The stand-in, 9,000 genomes of 50 Mb, ran on 25, 100, 400 and 995 one-core machines. No checked answer was wrong.

Each machine had one shared AMD EPYC core, 4 GiB, TLS, and a tunnelled network that used the same core. Clients ran on other machines. One cluster was grown through the four sizes. Each figure is from one run at `e29e25b` unless it says otherwise, and the plots' data is in `experiments/scaling`.

**The machines' speed varies.** One build on the same 25 machines and data peaked at 5,500 censuses a second, and half an hour later at 3,500.

![Batch times, the wait for a census at each rate, and the peak rate at each size](scale.png)

### The tail on 100 machines

`seqshard bench --size 50M --rate 1000` ran over 260 connections on 9,000 samples and more, while three senders loaded batches of 200. It ran for 170 s with five faults, and then for 110 s with none.

| | Measured | Target | |
| --- | --- | --- | --- |
| failed censuses, of 280,000 | 0 | 0 | met |
| p50 | 10 ms | | |
| p99 between the faults, and in the run without any | 45 and 50 ms | 100 ms | met |
| p99 of the worst 10 s, around a commit | 72 ms | | |
| **p99 over the 10 s after** a node is paused | 46 ms | 500 ms | met |
| … a node is cut off | 55 ms | 500 ms | met |
| … a node is killed | 43 ms | 500 ms | met |
| … the catalog leader is paused | 45 ms | 500 ms | met |
| … the catalog leader is killed | 44 ms | 500 ms | met |
| slowest census (the generator's second try, after asking a stopped node) | 2.4 s | | |
| fewest copies of a range, with two nodes killed 40 s apart | 2 | 2 within 120 s | met |
| three copies again, after the second kill | 45 s | | |

| Motif, in the run with faults | p50, promoter / gene, ms | p99, promoter / gene, ms |
| --- | --- | --- |
| fresh | 10 / 10 | 31 / 31 |
| popular | 10 / 10 | 31 / 30 |
| repeat, 3% of the traffic | 32 / 43 | 88 / 115 |

A repeat waits for the slowest of some 32 nodes, and so sets the p99.

**A census with 14 million hits** after its filters took 44 to 83 ms, against a target of 100 ms for 10 million. That is ten motifs never asked before, each sent to another node of the idle cluster on an open connection. One sample's counts were compared with the reference.

### The peak rate

Each rate ran for 15 s with no load, after lower rates had warmed the nodes. No census failed up to these rates.

| Machines | Peak with p99 under 1 s | Next rate tried | A machine | Of linear from 25 (target 80%) | Of linear from the size before |
| --- | --- | --- | --- | --- | --- |
| 25 | 3,500 a second | 4,000 | 140 | | |
| 100 | 8,000 | 9,000 | 80 | **57%, missed** | 57% |
| 400 (10,400 samples) | 30,000 | 33,000 | 75 | **54%, missed** | 94% |

The peak of 995 machines was not measured.

By the placement, a census needs at most four nodes for its seek at any size, and at most 32 for its bins. On 25 machines nine nodes cover all bins, so a repeat needs fewer calls. Most of a core goes to calls and to the tunnel, not to the index: **prefer few machines with many cores**. When saturated, the 25 node processes each used 59 to 66% of a core.

#### A load and a lost node on 995 machines

Traffic of 10,000 censuses a second began as soon as 595 new nodes had joined, with no ramp. They were still fetching their ranges throughout. A sender was loading a batch, and a node was killed after 30 s. **None of 500,000 censuses failed.**

| Seconds | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 |
| --- | --- | --- | --- | --- | --- |
| p99, the worst of four generators, ms | 1,887 | 305 | 143 | 124 | 100 |

The batch had not committed when the run ended, 75 s after the sender began. No load has been seen to commit on more than 100 machines.

### Loading

Each sender ran `seqshard synth --load` on a slice of the samples, with no queries.

| | 25 machines, five senders (`0e418f3`) | 100 machines, four senders (`ccd491c`) |
| --- | --- | --- |
| the first two batches of 200 | 43 and 12 s | 98 and 63 s |
| each later batch, median | 12 s (9 to 17) | 13 s (10 to 26) |
| slowing with age | none seen in 45 batches | none seen in 41 |

One copy of 9,000 samples is 7.5 GB of bins and 2.5 GB of suffixes, or 0.022 bytes a base.

**Loads give way to queries, and faults set them back.** Beside 1,000 censuses a second on 100 machines a batch takes about 50 s. A fault on a node that takes part starts the build again, so with a fault every 20 to 40 s one batch committed in 170 s.

### Real size

Four related genomes of 3 Gb, each one contig of over 2^31 bases, loaded on two nodes in 332 s with at most 400 MB of live heap, before genomes were [cut by landmarks](landmarks.md#what-it-costs), which takes some 30 MB more for each. Their exports, 1,319,716 regions and 2,077,511 hits equal the reference ([method](load-protocol.md)).

### Files larger than memory

A process took all but 500 MB of the free memory of each of 25 nodes, whose files were 1.2 to 1.7 GB (`0e418f3`). At 1,600 censuses a second, the highest rate tried, p50 was 7 ms and p99 at most 72 ms, and none failed. Queries read only the pages that they need. The machines' hosts may have cached the disks, so expect more on slow ones.
