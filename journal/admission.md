# Admission: which queries run, wait or are refused

## The problem

A node has a 1 GiB heap and perhaps one core. One user's eighty listings must not cost another user's census its answer. But a query's cost does not show in its text: two 24-mers can differ a millionfold in hits.

## How it was measured

`experiments/admission/flood.py` keeps 80 connections sending one heavy query, and meanwhile times one census every 20 ms for 10 s, with the same token. A census that takes over 5 s counts as lost. One node held 100 synthetic genomes of 1 Mb, on two cores of a machine that was busy with other work. Each figure is from one run, and the Python client adds to them. Without a flood the median was 5 ms.

| median / worst census, in ms | counts of `ACNNNT` | listings of `ACGTA` | four-way cross joins |
| --- | --- | --- | --- |
| no heavy lane* | 17 / 131 | 574 / lost; the flood finished no listing and 5 broke | 87 / 396 |
| two lanes, by estimate and by size of answer (`08970c5`) | 13 / 128 | 107 / 374 | **all lost** |
| the same, and loops give way (kept) | 12 / 109 | 57 / 273 | 18 / 129 |

\* The kept code with the heavy lane's three limits set to 999. Listings ran the same code in the last two rows, so their difference shows the noise.

## What was chosen

**Every query starts light and turns heavy when it proves so.** It then gives up its place among 128 and waits for one among 6. There are four proofs:

- The gateway's estimates for the work that it is about to send add up to 250 ms. They come after the seek, so they know a repeat from a single-copy motif. 250 ms is above the 50 ms or so that the targets allow a census with 10 million hits, which is ordinary traffic.
- The answer outgrows the 256 KiB that are held back anyway. No byte has been sent at that point, so a refusal is still a clean 429.
- The body is over 64 KiB. Only six bodies of 16 MiB are then read at once.
- It has put 250,000 rows through Calcite's operators.

**Age is not a proof.** Moving any query that has run for some hundred milliseconds would have been simpler. It was not built: while a node is paused every census is slow, and would be refused by the narrow lane just when none may fail.

**Shares go by user.** A free place goes to the user who holds the fewest, and a full queue sheds from the user who fills it. With a single queue in order of arrival, the user who sends most would get most.

## The wrong guess

I took the shards' work for the only expensive part, and expected 16 carrier threads to cover the rest. A cross join of `samples` reads 400 rows, so it stayed light, and virtual threads are not preempted: sixteen such queries held every carrier, and the node answered nothing.

Calcite's operators already check for cancellation on each row. Every 16,384th check now yields the carrier, and the sixteenth yield moves the query to the heavy lane. Yielding alone gives the 87 ms of the first row, and the lane takes that to 18 ms.

The counts hardly needed the lane, as shards already make long scans take turns.

## Noticing that a client has gone

Helidon 4.5 finds a closed connection only when it writes, and a count writes nothing until it ends. Its sockets have `idle()` and `isConnected()`, but in its source the NIO version of `idle()` is empty, and the other polls in steps of 101 ms that the next request would have to wait out. So a request older than 200 ms starts one read on another thread, and that read's bytes are handed to Helidon as the next request. A census never lives long enough to pay for it.

## What the HTTP layer costs

`wrk` on one connection against a warm node on one core, by the CPU time of the node's request and poller threads:

| request | CPU | of it in the kernel |
| --- | --- | --- |
| `GET /health`: sockets, Helidon and routing | 75 µs | 52 µs |
| `SELECT 1`: also the token, admission, the pin, a cached plan, TSV, metrics and the audit line | 122 µs | 57 µs |

## Overload by ordinary censuses

The light queue held 1,024 queries for up to 10 s. Under a lasting overload that makes every answer late and gives no more of them. So a user whose oldest query has waited 250 ms is refused on arrival, before the SQL is read. A user with no backlog is not touched, and with 96 places a paused node makes none.

Three nodes pinned to a core each, with TLS and 1,000 genomes of 2 Mb, on a shared machine. One run each, with this rule in all; the last row is a later build with the ahead-of-time cache.

| connections are served by | connections | answers a second when offered 2,000 | when offered 4,000 |
| --- | --- | --- | --- |
| virtual threads | 1,500 | 1,215 | 1,008 |
| a system thread each, on two of the nodes | 3,000 | **77** | **201** (of 4,500) |
| system threads for the first 16 a core (kept) | 3,000 | 1,909 | 1,750 |

In the last row 94% of the answers at the higher rate came within 1 s. The second row's nodes were never profiled. We think that hundreds of runnable threads, all refusing in cold code, left no share of the core to the compiler and the network thread. Virtual threads have 16 carriers, which bounds that.

## Where a census's fixed cost is

A sampling profile of one such node at 170 censuses a second (1,000 genomes of 5 Mb, virtual threads, compiler threads left out):

| | share of CPU |
| --- | --- |
| the network thread | 21% |
| shard threads, of which the index is 8 points | 18% |
| waking, parking, freezing and thawing virtual threads, and their timer | about 14% |
| the gateway's plan and calls | about 12% |
| HTTP and TLS | about 12% |
| reading the SQL's shape and binding its values | 4% |
| token, admission, metrics and audit line | 4% |
| writing the rows | 2% |

I expected a few hot spots, and no Java method had over 2%. The same three nodes took 2.7 ms for a census at 500 a second, and 1.0 ms at 3,000. At 30 a second an earlier build took 9 ms, background work included. So most of the cost is in waking up and in cold processor caches, and fewer instructions would gain little.

Fewer wake-ups do gain. Helidon serves a connection on a virtual thread, which is woken through a poller and a carrier, and wakes a timer's thread for each timed wait. Moved to a system thread, the requests took 1.15 to 1.46 CPU s in each of three 8 s windows on two nodes, against 1.60 to 1.79 on the third, which was left as it was. Helidon also asked each TLS request for a client certificate, which threw an exception: 1.6%.

Huge pages for the heap and the code, and letting the compiler inline gRPC and protobuf, were each tried on one node of three. Neither showed beyond the differences between nodes.

Three nodes and the client on four cores of a shared machine answered 800 censuses a second over 260 plain connections, on 1,000 genomes of 2 Mb. These are three 10 s windows of one run each, from 45 s into the traffic. The later commits have the cache, and changes to the calls and the index as well. The first had the cores nearly full.

| commit | answers a CPU second, nodes and client | p50, ms | p99, ms |
| --- | --- | --- | --- |
| `2ddbe88` | 198, 199, 217 | 35.9 | 273 |
| `510f7b8` | 399, 322, 326 | 2.4 | 10.7 |
| `ea2d613` | 352, 360, 346 | 2.4 | 8.6 |

That is short of 500. The index is a tenth of the last row.

The first query at a new version builds its tables of samples and tags: 11 to 28 ms for 9,000 samples, once on each node for each batch. That is too rare to reach the 99th percentile, and was left.

## Short reads on the thread that received them

Handing a read to a shard thread and back costs two wake-ups, so `44a69cb` tried short reads on the network thread. A try was dropped after 1 ms, all tries had half of the time at most, and only four ran at once. A second variant also read the gateway's own ranges on the query's thread. **Both were taken out again.**

Three nodes, pinned to a core each of a shared machine, held 1,000 genomes of 5 Mb. Each cell has three runs, in rotating order. For the last four rows one node's files lay on a FUSE file system that delayed its reads, and the clients used all three nodes.

| | Shard threads (kept) | `44a69cb` | Own ranges too |
| --- | --- | --- | --- |
| 800 censuses a second: nodes' CPU µs for one, compilers left out | 885, 946, 726 | 855, 820, 723 | 905, 987, 774 |
| … p99, ms | 8.1, 7.4, 5.4 | 10.6, 5.5, 5.0 | 7.3, 6.9, 4.9 |
| 200 a second, reads of 1 ms, pages dropped twice a second: p99, ms | 32, 35, 42 | 28, 41, 34 | 34, 41, 42 |
| … longest wait at that node's peer port, ms | 7, 14, 8 | 6, 18, 23 | 8, 21, 11 |
| 200 a second for 10 s, reads hanging for 6 s: p99, ms | 57, 53, 151 | **5,845, 1,378**, 151 | 35, 33, **5,796** |
| … slowest census, ms | 360, 363, 339 | **6,091, 1,651**, 333 | **6,058, 6,083, 6,103** |

The machine drifted by more than the builds differ. So one build also switched between the three ways every 2 s, for 15 rounds. `44a69cb` took a median 0.98 of the CPU of its round's first way and won 9 rounds; the second variant took 1.02 and won 7. The p99s were 5.6, 4.6 and 4.3 ms. We had expected a tenth of the CPU, and any gain was too small to see. With three nodes most seeks are local, so a large cluster might gain more.

A busy node now does read its own ranges on the query's thread; [the account of a census](census-cpu.md) says why. The harm is plain. No time limit can end a page fault. A network thread that waits in one cannot hear the other replicas, and a query's thread cannot ask them. The node still passes its health check, so its clients stay with it until a collection stops the whole JVM, or the disk answers. A shard thread that hangs leaves the gateway free to ask another replica. A slow disk did no harm, probably because gateways soon avoid its node.

## Calls that turn out heavy

Lanes on shards went by estimates, and a scan that streams its groups had no lane at all. `experiments/admission/surprise.py` sends each of three nodes 60 `GROUP BY chrom` queries on a sample of a million contigs, and times censuses beside them for 10 s. The nodes shared four cores of a very crowded machine, one run each.

| motif of the heavy query | censuses answered: 0.1.0, now | median, ms | worst, ms |
| --- | --- | --- | --- |
| `ACG` | 0, 86 | none answered, 61 | 1,347 now |
| `ACGT` | 4, 94 | 1,918, 43 | 6,357, 1,211 |

No heavy query ended within the 10 s on either build. One with `ACG` takes about 5 CPU s there, and twelve were admitted at once. On a machine of 8 cores with no other work, and `ACGT`, 0.1.0 answered 7 censuses and no heavy query; the worst census took 15 s. `d22e233` answered 99 and 8, with a median of 56 ms and a worst of 506.

A better estimate would mend one kind of query, so shards now measure. A call reads its thread's CPU clock once a millisecond, at its checks for cancellation. Past 4 ms it needs a turn, of which each core has one. Equal turns would make all long calls end late together, and strict order would put a repeat behind an hour's scan. So the call that has had least goes first up to 64 ms, and longer ones go in order of arrival. A long call reports its time to the gateway, which charges the query for what exceeds the estimate.

A low priority for the thread would have been simpler, but a process without privileges cannot raise it again.

## Still weak

- Queries that wait for the heavy lane have begun, and hold their first rows and their streams from the shards.
- Limits are per node. A user who floods every node gets four heavy places on each.
- Planning a new shape of SQL neither yields nor counts as work.
