# The load generator

Figures are from a 32-core machine shared with other work, at a load average of 60 to 100. They compare
options; they are not the product's.

## No dispatcher

An open loop usually has a clock thread that feeds a queue. Here each of the 260 connections takes the
next census number, makes its query, and sleeps until that number is due. If all are busy, numbers are
taken late and are still timed from when they were due. It is the same queue without a hand-over, and
making the motif is off the clock unless the run is already behind.

## Which HTTP client

The client's CPU counts towards "answers a CPU second", where a whole answer may cost 2,000 µs. Process
CPU for one census, in four alternating rounds of 3,000 on one connection, JIT compilation included:

| µs a request | round 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| the product's client, on `java.net.http` | 4,137 | 2,150 | 3,183 | 1,187 |
| a blocking HttpCore connection | 813 | 507 | 320 | 217 |

Neither had finished warming, but the first would have taken over half the budget. It also pools its
connections, so their number cannot be fixed. HttpCore was already among Calcite's dependencies.

## A paused node

A paused node accepts connections and says nothing, and the tail target leaves 500 ms. A plain timeout
and retry would do, but under overload it sends each slow query twice, and never finishes one that is
rightly slow. So after 150 ms of silence the generator asks the node's `/health`, once for all
connections, and leaves only if that is silent for 150 ms too. A request to a freshly paused node thus
costs about 300 ms, and later ones go elsewhere at once.

The weakness showed in the first run. With the machine starved, health checks of running nodes timed
out, and 97 of the 3,000 censuses of a window were moved. None failed, but it shifts load between nodes.
Hence `--patience`, and the `retried` column that shows when it happens.

## A generator that falls behind

Offered 1,000 censuses a second, 69 machines that could answer 600 gave 190. With 260 connections no node held
more than four requests, so their queues cannot have been the cause. The queue was in the generator. Once it
was 10 s behind, it sent each census with a moment left, timed it out, dropped the connection and shook hands
again. Each health check was a new TLS connection too, and so was the request after any refusal. This comes
from reading the code; the collapse was not reproduced with the old generator.

Now a census that is 5 s late fails unsent, which is stricter than before. The node is told the time that is
left, so that it gives up first and the connection survives. Health checks keep a connection. Three one-core
nodes that had just answered 2,940 a second were then offered 6,000 over 1,500 connections, and gave 2,280.

## Checking every answer

The reference takes 10.5 CPU seconds for 50 motifs on one 50 Mb sample, so a minute of traffic would
take hours for each sample. Checking a few censuses would miss a fault that lasts one second.

`CensusCounter` turns the search round. It indexes the run's motifs by their three 8-base thirds, one of
which any hit matches exactly, and reads a sample once, only where the track lies. For 60,000 motifs that
takes 1.1 s in promoters and 8.5 s in genes, and a real run gives it only the censuses that select the
sample. It is no longer brute force, so a test holds it to the reference. It shares nothing with the engine.

Counts for samples that were not drawn are not compared. A dropped range still shows, since a
single-copy motif lies in the same range for every sample.
