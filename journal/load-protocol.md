# The load protocol

## The problem

A batch must become one version or none, on two synced copies, while any node may die, hang or wake up at any step. It must take 64 Mb a CPU second and leave queries their core. The choices below were made by argument and then tested with faults; only the speed section compares built alternatives.

## Uploads stay where they arrive

The first design pushed bins to their ranges during the upload. Then every upload depends on every node, a split during a long upload moves its targets, and a refused batch leaves debris everywhere. Instead a node keeps each upload as one file sorted by family, and builders pull byte slices of it once the build is registered and the ranges are fixed. The price was that an upload had one copy, and the client sent it again if its node died. It now has [two](sending-genomes.md#second-copies-and-resuming).

A receipt holds the upload's digests, not just an id. So any node can answer "this was committed in version 7" after the node that held the upload has died.

Each upload has a scratch folder of its own. Files are named by content, and in a shared folder one client's commit would delete another's identical upload.

## Any failure ends the try

This and the grid below were later replaced by [a table of tasks](build-table.md).

There is no repair within a build. The coordinator ends its registration, takes a new one and starts again from the uploads. That wastes up to one build for each failure, and in return there is a single recovery path. The registration is also the fence, and the lifetime of every node's scratch space, so nobody sends clean-up messages.

Calls have no deadline, since a human-sized build rightly takes hours. A call ends when the catalog has had its node down for 4 s, or when pings fail. A node whose disk hangs while its network answers is not caught.

A node with a full disk is up and fails every time. Errors carry the name of the last node in the chain of calls, and the second failure puts that node out of the next try. One would not do: a healthy node fails to fetch from one that has just died, and would lose its replicas for it.

`LoadFaultsTest` kills the coordinator or another node before each of eight kinds of call, and compares exports, regions and hits with the reference.

## Traps we met on the way

- **Fencing the commit is not enough.** A coordinator that wakes from a pause is refused, and would then simply try again. Meanwhile its client may have loaded the sample through another node and removed it. So a change is never made again once another has touched its samples; only a client that still listens can resend it.
- **Untouched ranges need two copies too.** A new sample leans on old suffix runs. A commit therefore also fills up the ranges to which it adds nothing.
- **A removal must not queue behind an hour's build.** Changes without files commit at once, and a build works out its records again just before its own commit.
- **Equal text is not an equal cut.** Tracks were first tied to a genome's digest. After a change to the anchors, or a restore with another radius, the same text has other bins, and a track dealt into them would give wrong answers. They are now tied to the staged file's hash (`3e41d5f`).

## Many nodes

On 100 nodes, one load joined every pair of them: each builder pulled from each node that took an upload. Reading the code for what else grew with nodes times ranges found two more things. The coordinator called every builder and every holder itself, and it sent each builder the whole batch's list of uploads, some 160 MB in all for 1,000 builders.

Now the nodes form a square in order of name (`Grid`), and one `Shuffle` serves uploads and suffixes. Each node gathers what its row has for the builders of its column. A slice carries a head that says whose it is, so a builder behind relays needs no list. Orders go out as one call a row. The first relays were laid out from each build's sources, which would have made new connections for every batch; the square depends on the members alone. We rejected a relay that merely forwards calls, which bounds connections but not calls.

Relays send every byte twice, and those bytes cost more than a connection that stays open. So they start only above 128 sources or builders, and a client keeps to 64 nodes and one coordinator. Since ranges were gathered into few groups, the stand-in has about 32 builders at any size, and needs no relay. **The relays are tested on eight nodes with the threshold lowered, and have not been timed.**

**Turns.** With five senders on 100 machines, one got no turn at the build in 400 s: the next turn went to whichever node first saw it free. The catalog now keeps a queue. Nodes honour it but the catalog does not enforce it, so a waiter that has died or given up costs at most 5 s and needs no clean-up.

In that run a batch took 15 to 27 s, of which the median builder worked 3 s. Bin files now spread during the suffix shuffle. What remains in series is the pull, 85 MB a builder, which takes 11 s at the pace below. Next we would pull a batch while it waits for its turn, or build all waiting batches as one.

## Senders

At first every machine staged its share with a fresh JVM, and one committed the receipts. It could not resend a lost upload, and the cold JVMs hurt the tail. Lasting senders on other machines cure both, but a link of 47 MB/s would take 215 s over a batch of text.

So the client packs. The node still cuts, since it could trust a client's bins only by cutting again. Text uploads go through the same pieces, so there is one path after the packer, and it refuses any stream that no FASTA file would give. A test flips every bit of a small upload to show that.

## Speed

`experiments/load-speed/measure.sh` at `2928cb7`, on a quiet 32-core EPYC machine: eight nodes, three copies, two batches of 200 plain FASTA files of 50 Mb with three tracks each. CPU counts all nodes and the client. There was one run of each, so differences of 5% mean nothing.

| options | first batch, Mb a CPU second | second batch | its wall time |
| --- | --- | --- | --- |
| heap from 64 MB | 20.3 | 49.3 | 11.1 s |
| heap never shrinks, 4 MB regions | 23.1 | 50.0 | 11.0 s |
| heap of 1 GiB, 8 MB regions | 23.6 | 53.5 | 10.3 s |
| that, and 256 KiB upload chunks | 26.2 | 58.9 | 9.4 s |
| that, and huge pages | 26.4 | 56.2 | 9.5 s |

So a second batch meets the 15 s and misses the 64 Mb by 8%, and the first batch of a new cluster misses both (16.4 s). We had expected the tiler to be the cost. In a profile of one node, the JIT compiler was 38% of a first batch and 29% of a second; uploads were 25% and 34%, and building 21% and 22%. The small heap had been shrinking after every marking cycle, and the 1 MB buffers were humongous objects that started the next: 46 cycles in 91 s.

**Packing in the client** at first only moved the cost. With `synth` as the source, the client took 46 CPU s a batch, half of it in the parser's and the packer's loops. Checking 8 letters and packing 32 at a step, and dropping an OS pipe, brought 39. `synth` also drew each sample's variants once for each of its four files. A Caffeine cache changed nothing, we think because its admission rule turns away entries that are new; a plain LRU cache brought 28. Those are single profiled runs.

`synth --load --size 50M --samples 600` into three new nodes, all on four cores of a machine whose load was 40 to 130, in alternating runs. The client's CPU, which includes making the samples, is shared equally among the batches. The newer code also has checks on read, and keeps the suffixes on all three nodes.

| | nodes' CPU s for batches 1, 2 and 3 | client, in all | Mb a CPU second, batches 2 and 3 | all three |
| --- | --- | --- | --- | --- |
| `2ddbe88` | 149, 113, 125 | 76 | 69 | 65 |
| | 172, 100, 139 | 82 | 68 | 61 |
| | 183, 131, 131 | 81 | 63 | 57 |
| `aa3a808` | 170, 98, 106 | 90 | 76 | 65 |
| | 179, 91, 99 | 91 | 80 | 65 |
| | 177, 86, 104 | 89 | 80 | 66 |

A warm cluster gains a sixth; the first batch costs no less. A fourth run of the older code lost its nodes' figures to a fault in our script. Over the three batches a node spends 27% on building, 21% on uploads, 21% in the JIT compiler, and 21% on the network and the threads that feed it. No single method has over about 3%. Each base is still written to scratch space three times, which is where we would look next.

**One sample** of 50 Mb on top of 608 took 1.1 to 1.8 s and 2.4 CPU s in the nodes, against 0.5 in a batch. Uploading and building are a fifth of that, so they do cost what one sample should. The rest is merges (17%), the compiler (18%), and the calls, files and catalog entries of touching every range. The first eight after a batch cost 5.2 to 6.1 CPU s each, against 2.4 to 5.1 at `2ddbe88`; we suspect the batch's merges, and did not show it. Indexing the dictionaries is the one part that grows with the cohort, and was 1.2%.

**Age.** Twenty batches of 100 genomes of 10 Mb went into four nodes on a busy machine. The build took 7.7 to 13.1 CPU seconds in batches 5 to 10, and 7.2 to 15.1 in batches 15 to 20, merges included: no trend that the noise would show. One more sample on top of those 2,000 took 1.2 to 1.5 s, and 0.3 CPU seconds in the build threads.

**Queries during loads.** Uploads and builds first ran on platform threads at nice 12. Three nodes were pinned to a core each and given 100 censuses a second, while batches of 32 × 20 Mb loaded back to back. The machine's load was near 100, and the cohort grew from run to run. Runs of 20 s, in order:

| load threads | p50, ms | p99, ms | max, ms |
| --- | --- | --- | --- |
| no load | 5.5 | 17 | 36 |
| nice 12 | 8.6 | 48 | 151 |
| nice 0 | 13.9 | 68 | 97 |
| nice 12 | 11.0 | 84 | 568 |
| nice 0 | 12.5 | 105 | 518 |

The priority helps less than we expected, about 20 ms at p99. The compiler, the collector and the threads that move a load's bytes still run at normal priority; we did not find which of them, or the other work on the machine, makes the half-second maxima.

On 69 machines, nice 12 starved builds. We then changed the priority and a cap on bulk bytes (`Foreground`) every 20 s within one run: two nodes on a core each, batches of 4 × 50 Mb back to back, the machine shared. The share is that of the load and merge threads in their core.

| censuses a second | load threads | p99 of each 10 s, ms | batches in each 20 s | share |
| --- | --- | --- | --- | --- |
| 500 | nice 12 | 41, 64, 54, 102, 61, 57 | 5, 6, 6 | 22 to 34% |
| 500 | nice 5 | 33, 26, 53, 131, 79, 50 | 6, 5, 5 | 24 to 31% |
| 500 | nice 5, 8 MB/s | 31, 18, 31, 24, 27, 42 | 2, 2, 1 | 7 to 12% |
| 4,000, of which two thirds failed | nice 12, 8 MB/s | | 0, 0 | 1.3 to 1.5% |
| the same | nice 5, 8 MB/s | | 1, 1 | 2.9 to 4.6% |

Priority does not move the tail; the bytes do, since they share the queries' network thread and kernel. So we took nice 5, which costs nothing here and more than doubles the share in overload, and the cap, which halves p99 for a third of the load rate. It applies only while queries run. This is a weight and no guarantee: in overload a load is a dozen times slower than on an idle node. A fixed share would mean holding queries back at admission, which we did not build.

## Real size

`experiments/real-size` checks four genomes of 3 Gb, each one contig, against the reference without writing a FASTA file. On two nodes with 1 GiB heaps, which shared four cores with the sender, the first genome loaded in 244 s and the other three together in 88 s. The heap held at most 400 MB after a collection, and each node 13.7 GB on disk. All 1,319,716 regions, 2,077,511 hits (601,756 of them past 2^31), one count within genes across that position, and the four exports were equal. The count covers only 5 Mb, because the reference tries every region for every hit.
