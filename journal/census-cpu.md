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

RESULTS

## Not built

| idea | why not |
| --- | --- |
| One frame a peer for all waiting queries | gRPC already writes what is queued in one go. At full size a link carries a few calls a second, so nothing waits; in a cell of one there is no link. |
| Sample sets by name | A set is 1.1 kB, or some 13 µs of a call's 1,000. |
| Counts as one number and exceptions | A reply is 3 kB and would be 0.2: about 40 µs of bytes and 30 of rows (computed), or 7% of a call. Repeats, which make most replies at full size, have no common count. |
| Leaving gRPC | It is a fifth of a node where there are calls, and the wake-ups would stay. |
| Less work for SQL, tokens and the audit log | Once the calls were gone they were 6%, 2% and 1%, and no part of them was over 2%. |
