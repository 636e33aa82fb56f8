# A second reading

A model that had written none of the code read the catalog, the load and upkeep protocols, the gateway, the server, the SQL layer and the indexes, and checked its doubts in the sources of Ratis, Calcite and Helidon, and for gRPC by a test. The first reading was of 08970c5; `synth`, `bench`, `reference`, the console and most of `cli` were not read.

"Shown" means that a test or a running node failed before the fix. "Read" means that the fault was inferred from the source.

## Wrong answers

| finding | evidence | what was done |
| --- | --- | --- |
| A backup of an earlier version holds the newest files. After a restore, a new track took the generation of a later, hidden one, and the regions of both showed. | shown: `[5, 9]` for `[9]` | The backup carries the next generation. Sample ids had been guarded against the same reuse; generations had not. |
| `count(DISTINCT x) OVER (…)` ignored `DISTINCT`. `EXCLUDE` left out the wrong rows. `RANGE 20 PRECEDING` on a descending key gave empty frames. | shown | Refused, with what to write instead |
| `(a, b) NOT IN (SELECT …)` lost rows where a column was NULL. | shown: 26 rows for 28 | Refused |
| `ntile` skipped buckets. | shown | Worked out from the row's number |
| `variance` and `stddev` subtracted two sums of doubles. | shown: 17,246.3 for 17,179.1 at positions near 3 billion | Exact sums. These two no longer use the shards' counts, so they move one row for each hit. |
| A score of `-0` made a second group that printed as 0. A no-break space after a tag made another tag. | read | Both are normalised when read |
| An integer `sum` wrapped past 2^63, and a computed `-0.0` could group apart from 0. | read | Overflow is an error, and computed columns have one zero. The shards' sums are unchanged. |
| `stddev` with `OVER` still subtracted two sums of doubles. | shown: 0 for 1 at positions near 2 billion | Refused |
| `lead(score, 1, 0)` failed on a NULL score, since Calcite types it as never NULL. | shown | Refused. Retyping it in the validator did not survive conversion. |
| `ROLLUP` of no rows gives no total row. | shown | An outer join from one row adds it |

The cluster is tested against the reference, but both run on Calcite's operators, so no such test can see a fault of Calcite's. The SQL findings came from 736 queries run on one node and on SQLite 3.40 over the same 38 regions. Joins, subqueries of one column, set operations and the other aggregates all agreed. The faults were nearly all in windows, which no analyst's query in the tests had used. One smaller difference remains: `left(text, -1)` is empty.

## Out of memory

A node exits on an OutOfMemoryError, so each of these let one request take it down. All were run on a node with the usual 1 GiB heap.

| input | what was done |
| --- | --- |
| Six of `GROUP BY name` at once over 1.9 million names. Each was under the limit on groups, but a scan's groups were in no budget. | They count against the node's memory budget. The same six now get 429. |
| Four uploads at once of a BED row with 8 million columns, a VCF record with 4 million alleles, or a GFF3 row with 2.4 million attributes | 10,000 of each; a VCF's samples are no longer split apart, so any number may follow |
| Long GFF3 rows that wait to see if their contig is circular, and long types kept for a suggestion | Bounded by bytes, and a name or type by 65,536 characters |
| A gzip header that never ends (read) | Refused after 1 MiB |
| A stored file that is written to while it is open, so that a garbled size makes an array (read) | The sizes are bounded first |

The last was a wrong guess at first: 160 rounds of random damage to open files under queries gave no death and no wrong answer, since a garbled offset nearly always throws before a garbled size is used. Checking each file's time before a read as well as after would close the gap whatever the layout, but it was measured at 1.4 µs a file on every call, and bounds cost nothing.

FASTA files of a million contigs with 128 MiB of headers, four at once, were expected to fail too, and did not.

## Libraries

| finding | evidence | what was done |
| --- | --- | --- |
| gRPC cancels a call made inside a service once that service replies. A voter's fetch of changes from the node that had just called it was started there. | shown for such a call; a wiped founder still found its cluster in the end | Every such call starts in the root context |
| Ratis's `submitClientRequestAsync` joins on its own executor, and so blocked a network thread, of which a one-core node has one. | read | Submitted from another thread |
| `enterIdle` leaves running streams on the old connection. After a partition, pings would pass on a new one while calls sat in TCP's back-off. | read | The stream to a silent node is reopened |
| Ratis stops at a command whose application throws, on every voter and at every start. | read; no input was found that does it | It becomes a refusal |
| Helidon answers an `Error` that leaves a route in plain text, so it had no JSON and no audit line. Its limit on idle connections spares a long request. | read | Caught like any other failure |
| Calcite types `variance` as never NULL, and `first_value` of a nullable column reads row -1 in an empty frame. | read, and shown | Retyped, and refused |

## Protocols

No way to lose an acknowledged version or to read a stale one was found in the leases, the change of voters, regrouping, the commit of a load, the clean-up fence, or merges and splits against commits. Every node-to-node service is behind one interceptor and every HTTP route names its access, so none was found open. These were found by reading:

| finding | what was done |
| --- | --- |
| One early "overloaded" from any replica hid a later, unrelated loss of a range, which was then not named. | Refusals are kept by range |
| Each suffix node could send a query's whole limit of candidates, and all waited at the gateway. | Each range gets a share |
| Listings to stalled clients could hold all of a shard's threads. | They may hold half |
| A node that died between renaming a file and syncing its folder would report the file as synced. | The folder is synced at each start |
| A backup in another format was refused as "no other node has the file". | The error gives both versions |
| A null among a change's samples gave 500. | 400 |
| A purge's builder whose catalog lagged by a few milliseconds could keep the text of a sample just removed. | It first catches up |

## Untidy files

The sheet and region readers were run on 175 variants of six small files, saved as spreadsheets and other systems would. Comment rows and Excel's `sep=` line above a header were refused and are now skipped. A score in full-width digits was kept as an attribute in silence and is now refused. The other refusals name their cause.

## The code

A search for repeated runs of lines found only constructors and option lists. The real repeats were short and spelled differently: syncing, replacing and deleting files (nine places), binary searches (four), polling many nodes (two), mapping on virtual threads (two), waiting loops (two), summing groups (two) and a second JSON mapper. Each is now written once. The search in a block of regions keeps its own loop, as it is on the path of every hit. No file was split: none that was read has two jobs, and the longest has about 250 lines.

## The changes after `2ddbe88`

Another model that had written none of them read the changes to the catalog, the gateway, replicas, upkeep, loads, the server, the SQL layer and the indexes. It read the indexes' bit arithmetic only in passing, and did not read `bench.peers` or the tests. Each finding has a test that failed before its fix.

| finding | what was done |
| --- | --- |
| Nothing ever sent the catalog's command that removes a node. A purge waits for every listed node, so after one had gone for good, no purge could succeed. | The leader removes a node that is drained, empty and down for 20 s. A lost node stays until an operator drains it, since its disk may come back with a removed sample on it. |
| The root of a spread claimed its files. So the node that took a restore kept the whole backup until the commit, beside a comment that said it need not. | The root claims only what it is to hold |
| A piece of a packed upload may take 17 MiB, for the longest header. That has room for 8 million empty contigs, which protobuf would all build before any was checked. | Its fields are counted before it is parsed. The running out of heap was inferred, not run. |

The first came from a search for protobuf fields that are read but never written. Tests had sent the command themselves, so it looked used.

These doubts came to nothing:

| doubt | why not |
| --- | --- |
| An interrupt does not end a system thread's read or write on a plain socket, and a connection may now have such a thread. | Helidon's sockets come from a `SocketChannel` even with `useNio(false)`, and an interrupt closes that. Helidon interrupts the thread that called `handle`. |
| Ratis's longer sleep time might delay every commit. | It sleeps only after a failed append. |
| A sighting might pass to and fro between two relays, and keep a dead node up. | Its age travels with it, and loses only the time in transit. |
| A pushed-down `distance` might go wrong below 0, at the largest integer or on NULL, and `ROLLUP` in a subquery or under `HAVING`. | Ten such queries agreed with the reference on four nodes. |

`formats.Row` and `Region` have the same eight fields and stay apart: a row may have its start after its end, and is refused only once its contig's length can be named.

## Against PostgreSQL

A third model compared a running node with PostgreSQL 15 on 19 regions with NULLs and repeats, and 28 hits. It wrote about 180 queries by hand, and a generator of typed queries that shrinks each disagreement. Locus predicates were written out as comparisons for PostgreSQL. That generator was not kept; [a new one is](planner.md#against-postgresql-in-the-tests). The comparison with SQLite above had found no fault in subqueries, because its subqueries were the plain ones.

### Subqueries

| way to run a correlated subquery | wrong answers | of the answers compared |
| --- | --- | --- |
| Calcite's rules and `RelDecorrelator`, as at 44a69cb | 12 | 2,251 |
| the same, but only for subqueries that looked plain | 20 | 9,059 |
| Calcite's rules and its experimental `TopDownGeneralDecorrelator` | 5 | 4,526 |
| Calcite's rules, and a run for each outer row | 1 | 4,540 |
| our own | 0 | 5,447 |

All rows use the first seeds of one series. A list of safe shapes could not work, since `RelDecorrelator` also rewrites the rest of the query: `SELECT DISTINCT 1` over no rows gave a row. A run for each outer row costs a scan for each, and cannot name a search's motifs.

So `SubQueryJoiner` writes each subquery from its definition, as a semi join, an anti join or a total with exactly one row, and `KeyedSubQuery` runs it for all outer rows at once. That is about 970 lines where there were two library calls. The plans of the analysts' queries are the same or smaller: two subqueries in one select list read `matches` three times where they read it six times. Their times were not measured.

Two cases needed care. The outer rows are read a second time to list their values, which is wrong if a `LIMIT` picks other rows then, so such a subquery runs for each row. And "gave several rows" is raised after the join, or a repeated name that no outer row asks for would fail the query.

### Other wrong answers

Each was shown on a node, and has a test with literal rows or the refusal.

| query | gave | now |
| --- | --- | --- |
| `chrom_start / chrom_end::float` | 0, since the parser gives `::` all that is to its left | The shape spells the cast as a subscript |
| a subquery above `GROUP BY` that reads two keys | the wrong column for the second: counts of 0 | `Converter` renumbers all keys |
| a subquery that reads a key of `ROLLUP` | answers as if the key were never NULL | refused |
| `a FULL JOIN b USING (x) JOIN c USING (x)` | lost the rows that only `b` has | refused |
| `(a, b) <> …`, `<`, `IS NOT NULL`, `IS DISTINCT FROM`, `count(DISTINCT (a, b))`, `PARTITION BY (a, b)` | 16 rows for 14, 6 for 16, partitions of one row | refused, which also ends some uses that were right |
| `CAST(2.5 AS DECIMAL)`; `CAST(chrom AS VARCHAR(3)) = 'chr'`; `CAST(0.0 AS TEXT)` | 2; no rows; `0E0` | 2.5; all rows; `0.0` |
| `avg(count(*))` over an empty frame | NaN | NULL |
| `VALUES 1, 2.5`; `sum(x) AS x … ORDER BY sum(x)`; `last_value` of text in an empty frame; `1 / 0` run twice | no plan; no plan; 500; 500 | answered; answered; refused; 400 |

With all of these fixed, 25,894 answers on new seeds agreed and none differed. One earlier difference was PostgreSQL's own: under `ROLLUP` it left out of a window's order a key that `WHERE` had made constant.

Some valid queries still get "cannot be planned" or another of Calcite's errors: two correlated subqueries in one `HAVING`, nested correlated subqueries inside `nullif`, a subquery under an `INTERSECT` that is grouped, a window ordered by a constant, `min` or `max` of a `ROLLUP` key with `OVER`, some groupings of `VALUES`, and `SELECT DISTINCT rank() OVER … ORDER BY 1`.

### Work without a bound

| finding | evidence | what was done |
| --- | --- | --- |
| Calcite lists every way to name a sort order. `VALUES` is sorted, so repeating its columns makes the list grow as a power. | shown: a query of 400 characters ended a node with OutOfMemoryError | The planner knows no orders |
| `JoinPushTransitivePredicatesRule` can imply one filter for ever. | shown, for `VALUES` with a NULL joined to a constant | At most 128 times |
| A join tests pairs, and a moving window adds up frames, with no row passing a guard. They were never heavy and could not be cancelled. | shown: a window over 278,236 rows ran on past its 10 s | Both check for each pair or row. Moving frames still cost their length for each row. |
| Planning ran under a lock of the cache of plans. | read | Each shape has its own lock |

Planning itself still cannot be cancelled.

### Helidon

| finding | evidence | what was done |
| --- | --- | --- |
| A failed `accept` shuts the port for good, and the process lives on. | shown with 1,100 connections under `ulimit -n 1024` | Connections may take half of the files. An `accept` that fails for another cause would still do it. |
| The server takes a read timeout and never applies it. | shown: silent connections open after 600 s | It is set on each socket |
| It answers `Connection: close` in kind and then waits for the client to close. It hangs up on HTTP/1.0 without a word. | shown | It closes. HTTP/1.0 gets health checks, and a clear error elsewhere. |

Helidon has no bound on TLS handshakes. Pacing its accepting thread at 100 a core-second was tried on a fresh one-core node, with 990 clients connecting over and over, in three alternating runs:

| | a connected user's median query | handshakes a second | failures |
| --- | --- | --- | --- |
| unpaced | 39, 28, 31 ms | 82, 158, 145 | 0 |
| paced | 10, 6, 10 ms | 116, 116, 116 | 0 |

It was left out. Nothing failed without it, and a fixed rate would also hold for a warm, idle node whose clients connect for each query, with health checks waiting in the same queue.

### The newest changes

The limit on handshakes, `Deafness`, the catalog's `Follower` and `Lines`, late changes, the packing of text columns, the shared table of landmarks and the budget of mappings were read, and no fault was found. gRPC's sources could not be had, and Ratis's were not opened again. Short reads on the network threads had been reverted by then. One consequence of the landmarks was missing from the manual: a genome that is uploaded again may be cut differently, so its tracks must be sent again too, as the command line does.

## gRPC and Ratis

A fourth model read `net`, the streams between gateways and shards, every stub and service, and the catalog's use of Ratis, at 24db470. It held them against `javap` of gRPC 1.85.1 and Ratis 3.3.0, and against older sources of `ManagedChannelImpl`, `DelayedClientCall`, `ServerCalls` and `LeaderStateImpl`. The other doubts were tried with a throwaway program on `Peers` and `RpcServer`, without TLS. Ratis's retry cache, log limits and snapshots were read on our side only.

It found two mismatches, both in `enterIdle`. Neither gave a wrong answer, lost data or failed a query, and neither is fixed.

| finding | evidence | consequence |
| --- | --- | --- |
| gRPC keeps an abandoned subchannel for 5 s, and it goes on trying to connect. `Peers.channel` abandons one as often as every 100 ms while a node refuses connections, so many connect when the node returns. | shown: one caller made 28 connections at a call every 100 ms, and 8 at one every 500 ms. A restarted voter among five nodes peaked at 45, 45 and 46, against 5 to 9 at rest. All 1,788 queries to the other nodes meanwhile got 200. | They close within seconds. With TLS each costs a cold node a handshake, outside the gateway's limit on handshakes. That cost was not measured. |
| A call made just as its channel is sent idle can be queued without waking the channel. gRPC wakes it only if nothing else was in use, and a stream on the old connection counts. | shown: 4 of 2,368 forced races with a stream open, and 0 of 3,764 without. The next call freed each. | Read: the call waits for its deadline, for the gateway's 10 s, or for the next call to that node. A load's task, a fetch of files and `check` have no deadline, so they could be delayed until then. |

Shutting a failed channel down and making a new one should end the first. For the second, a call could ask its channel to connect once it has started. Neither was tried.

These doubts came to nothing:

| doubt | why not |
| --- | --- |
| The server might take many cancellations, or our keep-alive pings, for abuse and drop the connection. | A stream outlived 20,000 resets and then 35 s of pings. |
| With `directExecutor`, a race with `enterIdle` might throw inside the channel and disable it for good. | In those 6,132 races it never did. One call ended as unavailable, as `IdleRace` intends. |
| One reply over 128 MiB would break the stream that all of a gateway's calls share. | Listings are cut by bytes. A reply that is summed whole has only small keys, and 2 million groups at most. |
| Two threads might write to one stream, or a stream might inherit a service's context and be cancelled with it. | Both ends send under a lock. A relay opens its streams on a new thread, which has no context. |
| A reader of parts might miss an error that follows the data. | It reads to the stream's end. |
| Ratis's time limit for a new member might keep its default while our election timeout is longer. | It is three times the configured timeout, so 12 s. |

## The kernel and the JVM

A fifth model read what had changed since 0.1.0 in the JVM's options, thread priorities, mappings, syncing, certificates and the use of Ratis and gRPC. It held them against the JDK 25's sources, HotSpot's lists of options, descriptions of the kernel's huge pages, `javap` of Ratis 3.3.0 and older sources of its log worker and its updater. It found no wrong answer and no loss.

| finding | evidence | what was done |
| --- | --- | --- |
| A carrier of virtual threads takes the priority of the thread that makes the pool grow, and keeps it. A merge that wakes a virtual thread can so leave a carrier at nice 5 to run queries. | shown: 1 of some 450 carriers on 28 running nodes; 14 of 16 in a small program that forces it | A node starts all 16 first, which takes 130 to 180 ms of one core. The same program then has none. The pool shrinks only after 30 s without any work. |
| `InitiatingHeapOccupancyPercent` is only G1's first guess. Once it has samples, a load's allocation can bring its threshold to 0, and it marks back to back. | shown on two nodes. With `-G1UseAdaptiveIHOP` four nodes had 3 cycles each in a load of 500 × 50 Mb, and four without it 3, 4, 5 and 11. | The threshold is now fixed, though CPU time was 586 s against 597, which is within the noise. A first look at a sample of the log had missed the 0. |
| With the usual `defrag=madvise`, the first touch of a huge page reclaims and compacts memory in the thread that touches it. A node's memory is full of cached files, and G1 gives heap back and takes it again. | The heap went from 512 MB to as much as 752 and back, three times in 27 s. A node in the full-size load had 28 such stalls in its first quarter of an hour. | Nothing. `MaxHeapFreeRatio=100` should end them, at up to 500 MB of cache, and was not tried. |
| `UseTransparentHugePages` exists on Linux alone, and another system's JVM refuses to start with it. | read | Nothing, as the manual asks for Linux. |

These doubts came to nothing:

| doubt | why not |
| --- | --- |
| Ratis might call the state machine's `flush` only for entries with data of their own, or not wait for it. Our sync of the log's folder is there. | It calls it at every flush and waits before it counts the entry. With `forceSyncNum` 1 no entry is left for a segment's end to count. A failure is ignored only for an older entry. |
| With one snapshot kept, a power loss might take both the old and the new. | Ratis deletes old snapshots and segments after `takeSnapshot` returns, and ours has synced the file and its folder by then. |
| `MemorySegment.load` might only advise, and so not count as a use. | It also reads a byte of each page. A failure is an `UncheckedIOException` or an `InternalError`, and both are caught. |
| A template is not synced, and now outlives its process. | Its blocks are checked as they are read, and one that is cut short is refused as lost. |
| A read with `O_DIRECT` needs the file system's alignment, and some refuse it. | Buffer, offset and length are multiples of 64 KiB, and a refusal only leads to the check through the cache. |
| Keep-alive pings might count as abuse. | They come every 20 s, and the server permits one a second. |

## The rewritten index, before the full size

A model that had written none of it read the stored text, marks, matches, suffixes, regions, deltas, builds, replicas and upkeep at `f820799`. It looked first for numbers that overflow at 9,000 samples of 3 Gb, and found none, nor a wrong answer or a loss. Positions in files and counts of hits are longs. What is an int is bounded by its container:

| number | bound | at full size |
| --- | --- | --- |
| a code of a set of lanes, an offset in a block | a block ends at 16,384 lanes or 786,432 edits | the same |
| the entries of a suffix run | 2^31, and then a refusal | some 25 million in a full range |
| a sample's count in a tally | a byte, which spills into a long at 255 | the same |
| an offset in a family's dictionary | 2^28, and then a refusal | 1.4 million at 1,201 samples, in a satellite |

Only the last grows with the cohort, so it was measured, and that showed [satellites being stored ten times over](landmarks.md#satellites).

The readers of sheets, motif lists, BED, GFF3, GTF and VCF were given some 200 variants of small files, as spreadsheets and editors save them. None was misread in silence, and none crashed.

The compiled classes were searched for methods, fields and proto fields that only tests or nothing use. Four methods went. `BuildRecord.started_millis` is never read, but stays, since it is stored.
