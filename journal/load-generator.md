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

## At 3 Gb

### Why `bench costs` printed nothing

It had never reached the end of its table, and printed only there. Before each row it made each checked sample again, one after another on one thread. With no track that pass takes 48 s at 3 Gb, so the first row alone needed 100 s before its first query. It also read the nodes' CPU time one node at a time. This comes from reading the code and timing the pass; the silent run was not repeated.

Now it keeps the drawn samples' figures in the same file as the traffic's, and checks last or never. That also let the script's own unchecked questions go: a listing is checked by the sum of its rows' CRCs. Hundreds of idle nodes may cost more than a question does, so their CPU time is measured first and shown beside each row.

### The check

CPU seconds for one sample, one run each at a load average of 30 to 100. All three gave the same counts for the repeat and the guide. Making and parsing the text is 3 to 5 s of each figure.

| pass | buckets in flat arrays | and a filter of halves | and 2,048 words at a time, without a branch |
| --- | --- | --- | --- |
| genes, the 11,832 motifs of ten minutes' traffic | 64 | 42 | 35 |
| promoters, 43,604 motifs | 9.6 | 9.2 | 6.8 |
| anywhere, eight repeats | 48 | 37 | 26 |
| anywhere, four guides with 4 mismatches | 67 | 21 | 28 |

We had guessed 18 s for the genes. A quarter of their text is repeats, which pass any filter. The last column also gives few motifs a smaller filter, which is why we think the guide got slower; we did not separate the two. The larger gain is that all generators now draw the same samples, so the work no longer grows with their number.

A sample of the next batch is checked from the oldest version in which any answer names it. An answer at that version or a later one that leaves it out is then wrong, which is the first promise. If no answer ever names it, nothing is checked; the next run draws from that batch as its last.

### Starting, and keeping up

The generator used to make the first sample's text just to learn its length, and unpacked 64 kb of the ancestor for each motif. Now it makes the ancestor on all cores (20 CPU s), adds up the lengths (3 s), and reads 24 letters: 3 µs a census.

Over TLS it takes 230 µs a census, of which system calls are a quarter, and no method over 4%. The 23 selections of tags average 11.4% of the samples, so an answer over 9,000 has 9 kB, and a link of 47 MB/s carries about 4,800 a second on one or two cores.

A fixed number of connections caps the offered rate at that number over the mean wait: 4,000 connections offer 60,000 a second only below 67 ms. Opening more as they run out would add handshakes to the overload, so the log records each request's wait for a connection, and an overload is run with ten times as many. The first table of rates divided by the planned seconds, which credits a generator that ends 5 s late with up to half as much again. It now divides by the time over which the requests were really sent.

### On the 400 machines

Checking two runs, 267,081 counts of 12 samples, took 77 s on six cores. The correction for idle nodes is too coarse there: with their metrics being read they kept 28 cores busy, which is more than the cheapest questions took in all. So only a row whose `cpu_ms` is far above its `idle_ms` says what a question costs.
