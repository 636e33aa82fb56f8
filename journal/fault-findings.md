# What the fault harness found

The harness was written apart from the engine, from the interface and the docs, and judges a recorded history alone. [The manual](../docs/testing.md) lists the promises and the faults. Runs on separate machines are in `separate-machines.md`.

## Findings

| finding | how it showed | fix |
| --- | --- | --- |
| **An acknowledged sample could be lost.** A removal lay unread in a paused node's socket. Its client gave up, removed the sample through another node, and loaded it again as version 3. The node woke and removed it as version 4. | By hand, with `kill -STOP` and `curl`, after reading the guard against late commits: it compared with the state when the request was *read*. | Each try names the version that its client saw, and is refused if its samples have changed since. That costs one more call for each try. A request without `since` may name only new samples. A redirect that adds `since` would also prove that the client still listens, but curl does not follow one by default. |
| **A revoked admin could make changes.** A node that was cut off went by the users it last knew, and retried the change until the partition ended. | `REVOKED_TOKENS_STAY_OUT`, in 3 of 12 partitions of the first run that tried such tokens. | A token that no majority confirms gets only status, metrics and the names of missing ranges. |
| **A load could hang for ever.** If `100 Continue` is over 5 s late, the JDK 25 client takes it for the final reply and waits for the end of its body. An upload that merely queues behind others can be that late. | `RECOVERY`: a client was stuck after a cut link. Its stack led to the JDK's `Exchange.expectContinue`. | The client no longer sends `Expect`. A refused upload now costs its transfer. Retrying on a 100 was the other option, but on a busy node every try would be late. |
| **A damaged `catalog/identity` kept a node from starting,** and a restart of everything then waited for that voter. | `RECOVERY`, by accident: the harness had not synced a folder that it rolled back, and a later loss of power emptied the file. | The node draws a new identity. The harness syncs. |

Each fix has a regression test. Two more gaps were found by reading: damage that leaves a file's time alone (`checks-on-read.md`), and a disk that hangs (`silent-nodes.md`).

No run on one machine gave a wrong answer or a version that went back. Before the last check, 20 runs on 3 to 7 nodes had injected 412 faults, compared 429,801 answers and acknowledged 3,209 changes. The machine was shared and overloaded, so most ran with the quick compiler only, and with loads at normal priority.

The first independent check was of commit 5857fe2, with new seeds (9001 to 9006) in six runs of 360 s on 3 to 5 isolated nodes, two of them with a node's usual JVM options. All promises were kept through 140 faults, each of the 28 kinds at least three times, with 126,388 answers compared and 1,025 changes acknowledged.

## The second check

It followed the block checksums, groups and relays, and was made apart from their authors, with new seeds on 3, 5 and 14 nodes. At `e9fb3b8`, 7 runs injected 209 faults and compared 280,369 answers; at `69c46cd`, 6 runs injected 50 and compared 110,226. Before those, 13 others injected 138 faults and compared 398,223 answers. None gave a wrong answer or a version that went back.

| finding | how it showed | fix |
| --- | --- | --- |
| **After a leader had been drained, no change could commit once it led again.** Ratis closes a leader that leaves the group while holding the server's lock, and waits for a command that waits for that lock. That blocked the node's one queue of submissions for good. | `RECOVERY`, seed 73006: four minutes without a commit, two faults after `DRAIN_AND_PAUSE`. Thread dumps showed the deadlock in both of two further leaders drained. `DRAIN_AND_WIPE` had always killed the evidence. | A leaving leader takes no commands, and each seat has its own queue. A command already on its way can still leak the old seat's threads. |
| **A burst of epochs stopped every query.** A node kept each voter's word on 16 epochs, those to come included. With a delay of 4 s, over four new tokens or pins a second pushed out the epoch being shown. | By reading, then by a test that fails at the 16th. | Only past epochs are dropped. 120 tokens in 12 s on 15 nodes then held no query for a second. |
| **Changes built on the version shown, up to 4 s behind the one committed.** Changes side by side used up their tries, and a load that ended just after a retag was built again. | Five refusals in a row in a node's log. | A change builds on the committed version, and a built load only repeats its commit. |

Each has a test that fails without its fix. Four more were left open:

| finding | what became of it |
| --- | --- |
| **Two sound nodes of 14 gave `NO_QUORUM` for 9 s,** to 77 queries, after one relay was killed, wiped and started again (seed 75001). We guessed at one stuck fetch. | Fixed in `5cce7d2`, and the guess was only near. A node that awaited its own command asked the dead relay every 50 ms, and those failures took every turn of a backoff that all sources shared. |
| **A starved node blamed its replicas.** One query got `RANGES_UNAVAILABLE` with no fault in force (seed 73002), on a cold node that shared its cores with other runs. | `c13148d` leaves out the time in which a gateway could not hear, and mends a link that was given up after 2 s and counted as a refusal. Which of the two it was is not known. It has not come back, but later runs had their cores to themselves. |
| **A flood of TLS handshakes is outside admission.** On 14 nodes, 1,044 connections to the flooded node timed out and two queries failed. | Still so, and the manual says it. The harness asks nothing of a flooded node's other clients but a named error. |
| **A purge, drain, pin or change of users could arrive late.** | Fixed in `ab3364c`. Twelve such calls were then left in a paused node's socket by hand, and none undid anything. |

Also tried, with no finding:

- a build whose loads and counts pass through other nodes beyond 2 peers, with squads of 9: 15 faults on 14 nodes;
- growth from 11 to 15 nodes under load, with one node paused;
- 1,879 answers to random queries on names, windows, nearest regions, distances, PAMs and batches of motifs, against the reference, over tracks with empty, repeated and contig-long regions;
- 6,000 trials of silent damage a kind of file, with those kinds of request added;
- pauses of up to 60 s and a disk that stalls for 22 s twice, neither of which ended a node. One write that takes over 30 s would.

## The third check

It followed the changes to handshakes, mappings and landmarks, and was again made apart from their authors, with new seeds. The figures for the last commit are in [the manual](../docs/testing.md#results). Those seven runs had seeds 83001 to 83007. Before them, 13 runs on earlier commits (82001 to 82014) injected 330 faults and compared 1,179,322 answers. None gave a wrong answer or a version that went back, and one broke other rules, as below. Another, 82011, was stopped in its first fault to free its cores; its 5,594 answers were right.

| finding | how it showed | what became of it |
| --- | --- | --- |
| **A sound node crashed for lack of memory mappings.** A mapping ended only when the collector found it, a collection was asked for only after 256 MB had been deleted, and each `check` or scrub mapped every file anew. | Seed 82008, the first run with genomes of 1.5 Mb. The node had 65,532 mappings of 13,573 files, half of them deleted, and Linux allows 65,530. Two other voters were restarting, so the catalog then waited for the dead one, which broke three rules. | Fixed in `cc63904` and `81e280b`; see [the options](merges-and-clean-up.md#mappings-run-out-before-bytes-do). Two new runs of that size kept every rule, with at most 22,380 mappings seen on a node. |
| **A query failed as `INTERNAL`, with gRPC's "Resolution is pending".** Its call raced the renewal of the connection to a node that had been killed. | `FAILURES_ARE_NAMED`, once, in a run made for the fix above (seed 92001) and not counted here. | Fixed in `24db470`: the call ends as unavailable, and another replica is asked. The race is too rare for clean runs to show that; `IdleRaceTest` does. |
| **One user's joins starved the others.** A join tests its condition on every pair within one step, so 150 million pairs counted as 30,000 rows. | By hand: 90 such queries all stayed in the light lane, and another user's census took 14 s. | Fixed in `82869e3`. The census then took at most 0.2 s, and 38 of the 90 got 429. |
| **A silent client was never dropped.** Helidon's server accepts a read timeout and does not apply it. | By hand: half an upload, half a query and an empty connection were all open after 600 s. | Fixed in `efac576`. All closed at 120 s. |
| **A node whose reads hang does not end.** A thread in a page fault keeps the JVM from its next safepoint, which stops the watch on the disk too. | By hand, on a FUSE file system that was stopped for 70 s, twice. The other nodes answered every query within 50 ms. | The manual now says so. |
| **HTTP/1.0 got no reply,** though some load balancers check health with it. | By hand. | Fixed in `1b2a670`. |
| **A purged sample's name stays in the audit log.** | By searching the nodes' folders after a purge and a restart. | The manual now says so. |

### What checks each promise

| promise | harness | tests | by hand in this check |
| --- | --- | --- | --- |
| An acknowledged sample survives, and is in every later query | `RIGHT_ANSWERS`, `RECOVERY` | `LoadFaultsTest`, `CrashTest` | either node of two wiped |
| An answer equals the reference at one version | `RIGHT_ANSWERS` | `ClusterAgreesTest`, `SqlFuzzTest`, `KnownAnswersTest` | 2,090 answers against a brute force that shares no code, 480 of them on rearranged genomes |
| Missing ranges are named | `FAILURES_ARE_NAMED`, which asks only for some | `OutageTest` | |
| Versions rise by one and never go back; a change is whole, and safe to repeat | the three rules on versions and refusals | `LeasesTest`, `ChangesTest`, `VoterFaultsTest` | three writers racing for two samples through 17 kills and pauses, and each of 190 versions read |
| A broken transfer never looks whole | `RIGHT_ANSWERS` | `HttpServiceTest`, `e2e/clients` | |
| One fault is hidden; repair within 120 s | `ONE_FAULT_IS_HIDDEN`, `RECOVERY` | `UpkeepTest` | |
| Damage never gives a wrong answer, and is mended | `RIGHT_ANSWERS`, `RECOVERY` | `SilentDamageTest` | |
| Copies and voters spread over zones | | `AssignerTest` | six nodes in three zones, and one zone lost |
| `--recover` | with one voter lost | `VoterFaultsTest` | with two of three lost, which then came back |
| Earlier versions and pins | versions only | `ApiTest`, `PurgeTest` | a pin through six loads, a kill of all and a wipe |
| A purge leaves nothing | by the cluster's own report | `PurgeTest` | folders and an updated backup searched for the name |
| Late requests undo nothing | changes to samples only | `ApiTest`, `PurgeTest`, `ChangesTest` | twelve calls by admins |
| Backup and restore | `KILL_DURING_BACKUP` | `BackupTest` | |
| Tokens, TLS and file modes | `REVOKED_TOKENS_STAY_OUT` | `RpcTest`, `ApiTest`, `e2e/commands` | a change of secret; the last admin |
| Fair shares, 429, deadlines, cancelling | `FLOOD`, for light queries | `LaneTest`, `ApiTest` | heavy joins |
| Limits on SQL, bodies and connections; exit codes | | `RefusalTest`, `HttpServiceTest`, `e2e/commands` | a dozen limits; silent clients |
| Input and output formats, SQL examples, the tutorial, the console, old folders | exports | the readers' tests, `OutputFormatTest`, `DocsTest`, `e2e/console`, `StoredClusterTest` | the load by curl |

This check did not try clock rates, the systemd unit, the limits on copying speed, the largest sizes in the tables of limits, or any figure for speed.

The judge was read again. Its reference shares the file readers and the SQL parser with the engine, hence the separate brute force. It sets no limit on delay short of the queries' 60 s; in nine runs searched for it, no light query on a sound node took 3 s while one other was faulty, though the slowest between faults took 4.2 s. A fault of two nodes excuses any named refusal until the cluster is whole again.

## The fourth check

It followed the rewrite of the stored text, marks, sections, uploads, builds, placement and admission, and the migration, and was made apart from their authors. The harness could reach few of the new paths, so it first got rough genomes, drawn queries, deltas, resumed loads, local seeks, `sequence_at`, deep cohorts and lulls. Without lulls no cell ever formed, since the writers never rest for 15 s.

| finding | how it showed | what became of it |
| --- | --- | --- |
| **Every migration spoiled the tables of far regions.** The decoder took 24 numbers a list where the release wrote 18. `nearest` and distant track tests failed, and so did every later purge. | Drawn queries on a cluster that the release had written. Five fixed queries and all exports were the same as before, which would have passed for proof. | Fixed in `4bc12af`. `StoredClusterTest` now looks past the halo, and purges. |
| **One user's flood got another's queries refused.** A lane counted as full by the flooder's requests alone. | `FAILURES_ARE_NAMED`, seed 4105. With floods only: 18 refusals in 9 floods, and none in 8 after the fix. | Fixed in `9a4f495`. |
| **A hung disk held loads for 46 to 50 s.** Several steps wait for such a node until it ends, which took up to 36 s. | `LOADS_MAKE_PROGRESS`, seeds 4105 and 4107. | We first blamed the sockets that a process keeps while it cannot exit, and closed them (`429836f`); the rule still broke. `d499ba1` ends the node after 25 s. That was not enough. On a quiet machine (seed 4305) one load in seven such faults still took 49 s, and was acknowledged at least 5 s after its commit; why is not known. Loads [now go round](stalled-disks.md) a stalled disk. |
| **The judge took a purge after a retag for a version from nowhere.** | `ONE_VERSION_A_CHANGE`, seeds 4302, 4304 and 4308. | The rule was outdated, since a purge now erases replaced tags and tracks. The new one (`d84a62f`) still forbids a version after loads or added tracks alone. It was reviewed apart from its author, and the same histories were judged again. |
| **A purged genome's files stay mapped for a while after they are deleted.** | By reading the nodes' `/proc/PID/map_files` just after a purge. | Fixed later: the check that ends a purge has each node drop those files and collect its garbage. They are still not overwritten. |

Seed 4103, on 14 nodes, broke `LOADS_MAKE_PROGRESS` with a load of 60 s that met a purge and three faults. The load average was over 200 on 32 cores, and loads without faults took 25 s. Starting seven runs at once on the last commit was a mistake of the same kind; see [the manual](../docs/testing.md#results).

Also tried, with no finding:

- 1,040 drawn queries, each by four ways of searching, and 17,000 exports, on rough cohorts of 24 to 2,600 samples and on real sets: SARS-CoV-2, C4, LPA with HLA, and *S. aureus*;
- 16,000 more such queries through 64 random lives of a cluster, with random settings, loads, replaced tracks, removals, purges and restores;
- after the fix, 7 migrations of clusters of 3 and 5 nodes with pins, replaced tracks and an earlier purge, in 6 of which a node, the leader or all were killed or wiped, and 2 restored backups;
- a search of the nodes' folders for 140 stretches that only a purged genome had, once where it had founded the text and once where it was the template. All were found before the purge and none after it.

Of the changes to fault tests, one asked less: the patience with a silent node was tested with one call in twenty and could double. It is back at one in ten with no rise, and passes. `LoadFaultsTest` strikes only after the upload, as it did in effect before second copies.

## The fifth check

It followed kept templates, excerpts, the way round stalled disks and the changes for 400 nodes, and was made apart from their authors. The harness first got censuses of overlapping repeats and damage to templates. A planted bug that leaves excerpts stale then gave 213 wrong answers in a minute, so those paths are reached. Six runs on the way (seeds 5101 to 5106) had 60 faults and 320,199 answers, and kept every rule. One had genomes of 2 Mb. Two used builds whose counts pass through other nodes beyond 2 peers, and one of those renewed connections as slowly as 400 nodes do. [The manual](../docs/testing.md#results) has the runs on the last commits.

| finding | how it showed | what became of it |
| --- | --- | --- |
| **Queries of 0.02 to 0.3 s stood for a minute on one-core machines.** | `FAILURES_ARE_NAMED`, on separate machines at `d37d946`: 13 timeouts and 7 refusals on five nodes (seed 5320), and one timeout on six (seed 5314). | Open at the time; see below, and [what was found later](bugs/kb1-long-calls-starve.md). |
| **Two seeks could deadlock a one-core shard** until one's query timed out. The first read a range's edits under a cache's lock, and gave its turn to the second, which then waited for that lock. | By reading, in the search for the cause of the above. Four threads on one turn then stuck in 4 trials of 4. | Fixed in `31bc684`: none stuck in 20. [A test](bugs/fixes-without-tests.md) came later. |
| **A template could outlive every purge,** and the purge report nothing left. | By hand: one bit flipped in the note beside it, and a restart. | Fixed in `a5a1443`. The note holds its complement too. |

The long waits began within 20 s of a restart of all nodes, and were nearly all at the gateways of two machines that were half as fast as the best. The timeouts were mostly batches of motifs, by every way of searching. On five nodes they went on for 45 s after the traffic had stopped, and the others were let go in bursts, each as some query timed out. That looks like a held turn, so we took the deadlock for the cause. It probably is not: that seed's cohort was shallow when we ran it again, and two of the stuck queries were scans. Code that a busy core has not yet compiled, and the rests of heavy queries, remain suspects. No thread dump was taken. The same seed on one machine, with one processor for each JVM and pauses only, showed nothing before or after the fix.

One more try, at `31bc684` with the same seeds and sizes but no ahead-of-time cache, killed all nodes once and took four thread dumps of each, 30 to 75 s after the restart. Wherever a call waited for a turn in the last dumps, another was running, and no query was resting. But the machines were given back before the harness had judged either run, so we do not know that the stall occurred.

That also showed a gap. With `--deep-at 2`, rough genomes and strangers share so little that some seeds stay shallow, and the harness does not record which. Nodes that see 32 cores have 32 turns, so only `-XX:ActiveProcessorCount=1` or real machines can show a held one.

Seed 4305 now has a longest change of 15 s. Seed 4303 kept every rule on 14 nodes at a load average of up to 123; its options were not on record, so ours may differ.

Also tried, with no finding:

- 3 migrations of five nodes from `a5d4f34`, with a pin and removed samples, through 8 kills of all nodes or the leader, or wipes. Each had 105 drawn queries by four ways of searching, at three versions and after a purge;
- loads after a restart of all, after bits were flipped in one copy of a template or in all, and after all were cut short;
- purges with a template's holder down, or rolled back to before the purge;
- `synth --load` of 20 batches, twice, while nodes and then the sender were killed. No query saw part of a batch.

## The sixth check

The harness first learned to pin each node to a core, and to judge delay and the ranges that an error names. All runs were on one machine whose cores had other work, at a load average of 30 to 100 on 17.

| seed | nodes | faults | answers | broken |
| --- | --- | --- | --- | --- |
| 6002 | 5, pinned | 30, of all 13 kinds that need `--isolate` | 64,069 | nothing |
| 6001 | 7 | `KILL_EVERY_REPLICA` twice, once with a majority left | 2,965 | nothing; all 8 errors named exactly the lost ranges |
| 5320, 5314 | 5 and 6, pinned | [a restart of all](bugs/kb1-long-calls-starve.md) | 18,101 | `LOADS_MAKE_PROGRESS`, once |
| 4105, 6003 | 3 and 5, pinned | 7 [floods](bugs/kb8-flood-of-handshakes.md), after their fix | 16,202 | nothing |

In seed 5320 a replacement took 53 s with no fault in force. It waited behind a purge of 26 s, which dropped its uploads. It sent them again, waited behind another load, and lost them to a second purge. Builds of one sample took 4 to 7 s on those cores. So each purge sends a waiting load to the back of the queue. That was seen once, has no test, and was not changed here.

The limit of 15 s on delay is a sum of two documented waits, and was set before any run. It broke five times in a flood before that was fixed. It asks nothing during a fault of several nodes, which lasts until the cluster is whole, so it excused a query of 28 s just after a restart of all.

## How the harness is made

- **The model comes from acknowledgements.** Two writers own different samples, and each repeats a change until it is acknowledged. So every version has a known content, also where the first outcome was unknown, and no search over orders is needed. The price is that two writers never race for one sample.
- **One run of the reference for each query text.** Every row of the queries used depends on one sample only. The reference runs once over every form that any sample ever had, and a version's answer is a sum of row hashes. Aggregates across samples are left to the SQL tests.
- **Power loss is a copy of a mounted ext4 image.** The image holds what was written to the device and not what was only cached. SIGKILL alone loses nothing, so it could not catch a missing sync.
- **Partitions are routing rules between namespaces.** The packets vanish at a router, so neither end gets an error.
- **A kill at a file's step stands in for a crash test with the real catalog.** The tests that crash at every step use a catalog in memory, so that they are quick and repeatable. `KILL_AT_A_FILE` samples such steps with real processes and Raft, and does not enumerate them.
- **A flood must outgrow the queue.** 280 clients were never refused. With 1,380, one flood of two had 278 refusals, and no other user's query failed.

## What it missed, and wrong guesses

- Readers that wait for each reply cannot see a stale lease after a pause: their query began before the pause, so the old version is a right answer. The prober was added for that.
- Six long pauses on the unfixed build did not reproduce the lost sample. It needs a removal or retag to be sent to the paused node, and the same sample to change again before that wakes.
- The first power loss killed processes, whose sockets then told their peers. Real machines showed a connection that hung in its handshake, which that could never do. The fault now destroys the sockets in silence, but 26 such faults on the unfixed build did not hit the short window either.
- Two runs reported that a paused node had died. Ratis was suspected. In fact the shell that had started the run ended at that second, and a stopped process then gets SIGHUP, as `sleep` confirmed. The harness now records exit codes.

## Planted bugs

All three were caught in their first run of 60 s: the dropped range by 2 wrong answers in 2 faults, the stale version by 12 queries in 9 pauses, and the missing sync by 12 ranges with no replica after one loss of power. All three were caught again at 8865a17. A fourth, in the relays, gave 15 stale queries and 9 calls served to revoked tokens in its first run. All four were caught at `59ea862`. The three on three nodes were caught again at `4cd57b6`, and all four at `2a9dd5f`. At `f7c822b` four of five were caught. The missing sync was not, in one run with three losses of power and four loads; why is not known.

At `f7c822b`, one run of `scripts/planted-bugs` caught four of the five. It missed the missing sync, as did two later runs on a crowded machine.

**Why.** Every 2 s the scrub checks a node's files that are still unchecked, since `a8757ec9` with direct reads. The harness's `check` between faults reads all files so. The kernel writes a file out before such a read. On an ext4 image, an unsynced file of 256 KiB was empty after a loss of power, and whole if it had been read directly first. So the power must mostly fail within seconds of a commit. In the run whose logs were kept, the last load was acknowledged 7 s before the first loss, and the next after the second. Nodes did find damaged files, but no range lost all its copies.

More runs would only raise the odds. `FileStoreTest.contentIsSyncedBeforeItsName` watches the syncs themselves, and the script now runs it if the harness finds nothing. It failed with the patch.
