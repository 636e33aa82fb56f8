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
