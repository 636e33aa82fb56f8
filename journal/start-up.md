# Start-up: nodes, commands and the launcher

All figures are CPU time on a machine that was busy with other work, which inflates them. Node figures are from single runs; command figures are means of 8 or 10 by hyperfine.

## A restarted node

Clients go back to a node as soon as it listens, and the tail target covers those seconds too. `experiments/start-up/restart.py` restarts a one-node cluster of 100 genomes of 1 Mb, with the JVM told that it has one core, and sends censuses one at a time. Compilation is included.

| | until ready | first census | each of the next 100 | each of the next 1,000 |
| --- | --- | --- | --- | --- |
| Calcite loaded and two plans made (`110b14e`) | 12.3 s | 710 ms | 42 ms | 15 ms |
| the same with a class cache | 6.1 s | 290 ms | 41 ms | 11 ms |
| the same with C1 alone, no cache | 7.7 s | 460 ms | 27 ms | 11 ms |
| up to 100 real censuses first (kept) | 12.2 s | 90 ms | 15 ms | 4.9 ms |
| the same with a class cache | 7.0 s | 30 ms | 11 ms | 3.6 ms |

The last two rows are from a later build on quieter cores, so only the first census can be credited wholly to the warm-up.

I had assumed that Calcite was the cold part, since its first call takes over a second. With plans ready, the first census still paid for gRPC, the gateway, the shard code and the writers. So a node now asks the cluster for random motifs, of a length that has a few hits in an array of its size, for at most 2 s.

The HTTP port stays shut until then. At first it opened at once and answered 503, but a plain client takes a 503 for a failed query, and a refused connection for a reason to try the next node. After 20 s the port opens anyway, so that a node without a majority can say so.

## The ahead-of-time cache

On 69 one-core machines each node saw ten censuses a second. At that rate code that runs once a census needs over eight minutes to earn the optimising compiler, C2. JDK 25's cache can hold the compiler's profiles, and a method that was hot in training then skips the slow profiling tier. The first cache was trained on one node without TLS, which made no remote call. It now comes from four nodes with TLS, four loads and the benchmark's traffic, whose clients run in other processes.

Three restarted nodes, pinned to a core each, with TLS and 1,000 genomes of 5 Mb, were sent 30 censuses a second in all. One run each on a shared machine, so only large differences count. CPU is that of all three; the last two columns cover the 30 s of traffic.

| | CPU s to start | p50 / p99 in the first 10 s, ms | at 20 to 30 s | compilers' CPU s | other CPU s |
| --- | --- | --- | --- | --- | --- |
| no cache | 50 | 28 / 272 | 13 / 35 | 14 | 19 |
| the cache (kept) | 26 | 22 / 77 | 11 / 31 | 19 | 14 |
| the cache, `AOTCompileEagerly`, compilers at nice 8 | 36 | 18 / 92 | 10 / 30 | 47 | 15 |
| the cache, thresholds at a tenth, compilers at nice 8 | 37 | 50 / 169 | 27 / 76 | 77 | 27 |
| the cache, thresholds at a tenth, C1 alone | 18 | 7 / 47 | 8 / 12 | 2 | 10 |

C1 alone wins on a thin stream, but at 400 a second it took 5.5 ms a census where C2 took 3.7, and that is for good. It would be the choice for a node that is never busy.

The cache does not make compiling cheaper: C2 still needs about 20 s on each node. It lets that start at once. Sent 400 a second from the moment of opening, nodes with the cache still had a median of 821 ms for 10 s in one run.

**A wrong turn.** Running the compilers at nice 5, behind queries, looked free on the thin stream, and was shipped (`f3a85d5`). Then cold nodes were sent 500 a second over 60 connections. After 30 s two of the three still had 3,400 and 4,500 methods in the compilers' queues, and the median was 5 s: slow code kept the core busy, and the busy core kept the code slow. The JVM has one priority for both compilers, so they run level with queries.

With a cache, the JVM waits 100 to 250 times as long before it profiles a method that training saw but did not optimise. The rehearsal has no joins or listings, so those factors are set to 1. That is a precaution, and was not measured.

G1's pauses on one core were 3 to 35 ms through a load and an overload, so no other collector was tried.

The rehearsal's cohort was at first too small to turn deep, so the code of large cohorts had no profile. It now has small ranges, turns deep at its second batch, and ends with local seeks of 800 repeats. That takes a quarter more CPU. Its gain was not measured alone.

The cache costs three CPU minutes and 170 MB, for each build and each JDK. So a release archive makes it on first use, and a checkout, which is rebuilt at every edit, only for `node` or if asked. The JVM ignores it if a jar's date has changed, so the launcher gives the jars a fixed date.

Its cache of machine code for adapters is turned off: a node started with it warned that it could not link one of them.

## A command

`seqshard query 'SELECT 1'` took 1.9 s of CPU with the JVM's defaults, nearly all of it in loading classes.

| step | CPU before | after |
| --- | --- | --- |
| C1 alone and the serial collector | 1.93 s | 1.17 s |
| the class cache | 1.17 s | 0.98 s |
| not reading the system's certificates for plain HTTP (a busier moment) | 1.64 s | 1.16 s |
| the local cluster's URLs from a plain file instead of through Jackson (the same moment) | 1.61 s | 1.16 s, as with `--url` |

The cache gained less here than I expected. It leaves out picocli, whose classes are compiled for Java 5; a log of class loading put those at 0.2 s. A static and a dynamic CDS archive were no better than the cache (0.80 and 0.76 s of wall time against 0.69 s), nor was leaving out picocli's converters or turning off verification. A script that needs many answers should use HTTP.

## The launcher

Nodes open their jars lazily, so a build in place could break a running cluster, and dates say nothing about a copied checkout. Each build therefore happens in a folder of its own, and is renamed to `target/run/` plus a checksum of the source, which takes 20 ms to compute. Two builds at once cannot harm each other, so the lock is only there to save work, and need not be perfect.

## Ports of a local cluster

HTTP ports must be P to P+N-1, and all ports below P+4N. Peer ports right after the HTTP ports would be in the way of the first added node, and a peer port is a node's name, which a voter must keep. So they count down from the top, and a cluster can triple before the two meet.
