# What a census costs on a one-core machine

## The roofline

The mean census on 9,000 samples sends 0.4 kB and gets about 1,000 rows, or 9 kB.

| unavoidable | µs |
| --- | --- |
| one exchange with another machine, as a plain C echo pays it | 125 |
| 9 kB through the kernel and the tunnel, at the 12 ns a byte that copies of files took | 110 |
| a seek, one family, and 3% of a small repeat | 150 |
| writing and encrypting the rows | 15 |
| **sum** | **400** |

That is 2,500 censuses a second from a machine. Release 0.1.0 gave 118.

## The account of 0.1.0

25 machines of one core held 9,000 genomes of 5 Mb, with `--range-bytes` a tenth of the default so that the groups were those of the stand-in. They were offered 4,000 censuses a second over 1,000 TLS connections, 90 s into the traffic, and answered 2,950. The kernel's counters of 23 machines gave the rows in bold, and async-profiler on the other two divided the node's.

| | ms a census | |
| --- | --- | --- |
| **taken by the host** | 1.2 | |
| **the tunnel** | 0.8 | 40 TCP segments |
| **interrupts, the measuring script and idle** | 1.1 | |
| **the node** | 5.4 | 0.9 of it in the kernel |
| waking and parking threads | 1.45 | 73 switches |
| gRPC, Netty, protobuf and the peers' TLS | 1.14 | |
| the compiler | 0.95 | |
| the index: bins 0.46, seek 0.14 | 0.60 | |
| plans and scatters, with their look every 10 ms | 0.42 | |
| HTTP and its TLS | 0.32 | |
| shards' dispatch and thread pools | 0.17 | |
| binding the SQL, sample sets included | 0.11 | |
| collections | 0.10 | |
| packing, summing and writing rows | 0.06 | |
| token, pin and audit line | 0.06 | |
| catalog and upkeep | 0.02 | |
| **all** | 8.5 | |

Calls cause most of the wake-ups, the tunnel, gRPC and the scatters: about two thirds of the whole. Rows and sample sets, which we had expected to matter at 9,000 samples, are 2% of the node. The profile does not tell seeks' calls from bins'.

## What was changed, in order

1. **Fewer calls.** [Cells](cells.md), and tracks' suffixes on every node.
2. **Reads on the query's thread.** An own range still cost two wake-ups for the seek and two for the count. Three nodes on a very crowded machine, run side by side with and without, took 3,234 and 3,541 µs a census; the threads concerned took 1,463 and 1,793.
3. **The cipher.** With no calls left, the hottest method was GHASH. The JDK uses the processor's instructions for AES-GCM only from fully compiled code, and a loop that is called once a reply waits thousands of replies for that, behind a long queue. It was 11% of a node 35 s into its traffic. A lower threshold for four classes took it out of the profile's top twelve, which end at 0.6%.
4. **System threads for 48 connections a core**, not 16. In one process with both kinds, a connection on a virtual thread took 51 µs where the others took 37.

Step 2 was [tried before and taken out](admission.md#short-reads-on-the-thread-that-received-them), because a query that waits in a page fault cannot ask another replica. So it is bounded twice now. A node hands its first 50 reads of each second to shard threads, which covers all of them at 1,000 censuses a second on 100 machines. And only four run on queries' threads at once, so a hung disk under a busy node holds four queries. The hang itself was not measured again.

## On separate machines

`d22e233` and 0.1.0 held 9,000 genomes of **3 Mb** on the same 25 one-core machines, each idle while the other was measured. That is a seventeenth of the stand-in, so repeats cost far less than there, for both. 0.1.0 had `--range-bytes 16000000`. Each rate ran for 4 s and was then measured for 10, over 40 TLS connections a machine. The runs were the new build, the release and the new build again, so the release had only one. Another 100 machines ran the new build three times; the release's load there had no first version after three minutes, and was stopped. The first ramps began while cells were forming. No checked count was wrong, of a million.

| 25 machines, offered a second | failed, % | the worse generator's p99, ms |
| --- | --- | --- |
| 0.1.0: 1,250, 1,875, **2,500** | 0 | 2,619, 622, 735 |
| 0.1.0: 2,875, 3,250 | 0 | 1,894, 3,686 |
| 0.1.0: 3,750, 4,375 | 26 | |
| new: 2,500, 5,000, 7,500 | 0, 0, 0.4 | 232, 104, 138 |
| new: 10,000 | 2.5 | |
| new: 12,500, **15,000** | 0.1, 0.8 | 167, 386 |
| new: 17,500 | 2.3 | |
| new again: **12,500** | 0.3 | 333 |
| new again: 15,000, 17,500, 20,000 | 1.4, 2.5, 1.6 | |

| 100 machines: % failed at | 20,000 | 30,000 | 40,000 | 50,000 | 60,000 | 70,000 | 80,000 | 100,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| first ramp | 0 | 1.1 | 5.2 | 3.0 | 6.8 | 8.5 | | |
| second | | | 0.1 | 1.5 | 2.0 | 2.4 | 12.4 | 10.0 |
| third | | | | 0.6 | 0.6 | 3.2 | 3.3 | 6.4 |

So the peak on 25 machines is 5 to 6 times the release's. On 100, the highest rate with under 1% failed was 20,000, 40,000 and 60,000 as the nodes warmed, which is a third to all of linear from 15,000. Only in the first of these had every generator a p99 under 1 s; the logs were not merged. Several steps had medians of 0.3 to 2.5 s at the worst generator, two of them the first of their ramp. We suspect the generators, and did not look.

Every failure of the new build was a 429, while the mean machine was 13 to 22% idle. The generator gives each machine the same traffic and does not retry, and the machines differ in speed, so we think that the slowest few set this peak. A gateway that has all ranges passes no work on.

| ms a census | 0.1.0, at 118 a second | new, at 680 on the 100 | roofline |
| --- | --- | --- | --- |
| the node | 5.4 | 0.77 | |
| … of it the index | 0.60 | 0.16 | 0.15 |
| … HTTP, its socket and TLS | 0.32 | 0.22 | |
| … calls, plans, scatters and shards' dispatch | 1.73 | 0.15 | |
| … wake-ups | 1.45 | 0.05 | |
| … the compiler | 0.95 | 0.06 | |
| … SQL, rows, token and audit line | 0.23 | 0.12 | |
| the tunnel | 0.8 | 0.17 | |
| all, with the host's share and idle time | 8.5 | 1.5 | 0.4 |
| thread switches | 73 | 4 | 1 |

The steps were not measured one by one there.

## On one machine: no gain

`experiments/census-cpu/traffic.sh` sent 1,000 censuses a second to three nodes with 1,064 genomes of 50 Mb, on three machines of 8 cores, with the ahead-of-time cache. These are answers a CPU second of nodes and client, from 45 to 60 s into the traffic. The target is 2,000.

| machine | 0.1.0 | `d22e233` | the same with a JVM option |
| --- | --- | --- | --- |
| 1 | 487 | 408 | 529 with `-XX:+UseTransparentHugePages` |
| 2 | 423 | 505 | 689 with no `dontinline` for gRPC, Helidon and our packages |
| 3 | 290 | 335 | |

Nodes on one machine keep two copies on three, so a third of the censuses still make a call, and gRPC, protobuf and wake-ups are 35% of the nodes. HTTP is 21%, the index 13%, plans 7% and SQL 6%. The client alone takes 250 to 380 µs, where the target allows 500 for all. The same code takes 0.77 ms on a busy core and 1.7 to 2.6 here, we think because 260 threads that each run four times a second find every cache cold.

Both options were one run each there. Inlining had been barred because it [costs a fresh node its core](start-up.md).

## Inlining and huge pages

**Both are now on.** The variants ran side by side on a crowded machine, one run each. The last column is `traffic.sh` with 1,064 genomes of 5 Mb, 45 to 60 s into its traffic. The others are four nodes pinned to a core each, with TLS and 9,000 genomes of 2 Mb, sent 500 censuses a second from their start.

| | C2's CPU s a node, in all | p99 in the first three 10 s, ms | µs a census once compiled | answers a CPU second |
| --- | --- | --- | --- | --- |
| no huge pages | | | | 588 |
| huge pages | 26 | 467, 39, 16 | 1,960 | 652 |
| and inlining of buffers, messages and HTTP's helpers | 30 | 494, 49, 15 | 1,660 | 718 |
| **and of all but Calcite, Ratis and the catalog** | 40 | 396, 115, 14 | 1,480 | 772 |

In an earlier pinned run, huge pages saved 6 to 15% in each of four windows. The network thread gains most from inlining, a third, and at full size it is the largest. The price is real: on the 400 machines the compiler still took 27 to 45% of a core four minutes after a restart, when the rate first rose. Huge pages can stall a node whose memory is full of cached files; one node in the full load counted 28 such stalls.

Side by side with 0.1.0 on a very crowded machine, `traffic.sh` at `e97d52f` gave 676 and 739 answers a CPU second, against 484 and 532. That is 1.4 times the release, and a third of the target.

What remains is flat. With inlining barred, Netty, gRPC and their wake-ups were 42% of a pinned node, the index 18%, HTTP's socket and TLS 8% and SQL 4%. The client's 190 µs alone are over a third of what 2,000 answers a CPU second allow.

| tried for a node that gets 2.5 to 5 censuses a second | result |
| --- | --- |
| C1 after 4 calls, not 128 | 1 ms less a census in the first minute, for 4 s more of compiling. Not kept. |
| `AOTCompileEagerly`, with 45 s of rest before the traffic | C1 took 36 to 43 s of CPU, and in one run was still busy 40 s later. Not kept. |

## Not built

| idea | why not |
| --- | --- |
| One frame a peer for all waiting queries | gRPC already writes what is queued in one go. At full size a link carries a few calls a second, so nothing waits; in a cell of one there is no link. |
| Sample sets by name | A set is 1.1 kB, or some 13 µs of a call's 1,000. |
| Counts as one number and exceptions | A reply is 3 kB and would be 0.2: about 40 µs of bytes and 30 of rows (computed), or 7% of a call. Repeats, which make most replies at full size, have no common count. |
| Leaving gRPC | It is a fifth of a node where there are calls, and the wake-ups would stay. |
| Less work for SQL, tokens and the audit log | Once the calls were gone they were 6%, 2% and 1%, and no part of them was over 2%. |
