# Bugs

One entry for each bug that was found in 0.2.0 or in the fixes that led to 0.3.0: who found it, how it showed, its cause, the fix, and the tries that failed. An entry names its tests in full. The commit is the one that brought the fix or its test. Bugs that are open or partly fixed are also in the [known issues](../../README.md#known-issues) if users can still meet them.

## Open

| bug | tests | commit |
| --- | --- | --- |
| [A backup holds removed samples until a purge](backup-holds-removed-samples.md) | `PurgeTest` | dcfd46d |
| [Very many correlated subqueries in a `HAVING` cannot be compiled](compiled-row-has-too-many-columns.md) | `StandardMeaningTest` | cd45e02 |
| [One dead voter blocks a restart of everything](kb19-dead-voter-blocks-restart.md) | `OwnPastTest` | 07cf372 |
| [A node whose reads hang stands still and does not end](kb9-hung-read-keeps-node-alive.md) | `HungDiskTest` | 01079ca |
| [A new node sets files aside for a leap that came before it](new-node-sets-files-aside.md) | `CleanUpTest` | cddc45e |
| [Work that ended one node is sent to the next](work-that-ended-a-node-goes-to-the-next.md) | `ScatterPressureTest` | 932b15e |

## Partly fixed

| bug | tests | commit |
| --- | --- | --- |
| [A cast that must fail passes `IS NOT NULL`, and is counted](failed-cast-passes-null-test.md) | `RefusalTest`, `StandardMeaningTest` | 10b9131 |
| [A listing that has begun breaks when others fill the gateway's memory](full-memory-breaks-running-listing.md) | `MemoryBudgetTest`, `ScatterPressureTest` | d256aca |
| [A condition that can fail is tried before the join that would guard it](join-guards-no-condition.md) | `StandardMeaningTest`, `PostgresAgreesTest`, `PlannerTest` | 0e3aa42 |
| [The recipes and the console send the token to any listener over `http://`](kb20-token-sent-over-http.md) | `e2e/clients.test.js`, `e2e/console.test.js` | 33c29b8 |
| [A node that wakes from sleep answers from the previous version](kb5-stopped-clock-reads-old-version.md) | `RawTimeTest`, `StoppedClockTest` | 07cf372 |
| [A leftover `--create` founds a second cluster, and `--recover` uses a number again](kb6-recover-and-leftover-create.md) | `OwnPastTest`, `VoterFaultsTest`, `CatalogStateTest` | 07cf372 |
| [A `LATERAL` in a join in parentheses cannot read a table before them](lateral-in-parentheses.md) | `RefusalTest`, `StandardMeaningTest` | cd45e02 |
| [A lone voter does not start again on a disk that another program has filled](lone-voter-on-a-full-disk.md) | `SmallDiskTest` | cddc45e |
| [Tests that were loosened after failing runs](loosened-tests.md) | `BuildTest` | af8c9c9 |
| [Another's large change gets an upload or a build refused as too large](passing-shortage-is-too-large.md) | `HeapRoomTest` | c1f46b2 |
| [A founder that is rolled back to its time alone forks the catalog](rolled-back-founder.md) | `OwnPastTest`, `RegroupingTest`, `NodeCommandTest` | 07cf372 |

## No bug

| bug | tests | commit |
| --- | --- | --- |
| [A small load waits for as long as another build takes](kl11-small-load-waits-for-a-long-build.md) | `ChangeOrderTest` | 83b2c0f |
| [A log of an unreleased build is replayed under the new bound on attributes](new-bound-replays-old-log.md) | `ReleasedRulesTest`, `StoredClusterTest` | 6e4bba9 |
| [`a / nullif(b, 0.0)` divides integers](nullif-keeps-its-first-type.md) | `StandardMeaningTest` | 575df6f |

## Not reproduced

| bug | tests | commit |
| --- | --- | --- |
| [Machines of 4 GiB vanished, perhaps for lack of memory](kb23-memory-outside-the-heap.md) | `e2e/memory.test.js` | 96532d0 |
| [A few censuses pass their deadline after a killed leader, on cold nodes and past the peak](kb3-kb4-kb21-censuses-pass-their-deadline.md) | `ClusterSimulationTest` | be99bd0 |
| [Counts through the merge tree take hundreds of calls on crowded nodes](kl12-merged-counts-ask-again.md) | `ScatterPressureTest` | e45065b |
| [Failover within a long listing of a deep cohort](kl6-failover-in-a-deep-listing.md) | `RepeatMemoryTest` | 8c8da47 |

## Fixed

| bug | tests | commit |
| --- | --- | --- |
| [A column of `USING` is hidden by an alias, or cannot be read](alias-hides-using-column.md) | `StandardMeaningTest` | 0e3aa42 |
| [A track whose attributes only come in another order counts as a different one](attribute-order-changes-a-track.md) | `ExportTrackTest`, `RevisionTest` | b686ab7 |
| [One flipped bit in a file's header or footer fails every backup](backup-fails-on-damaged-frame.md) | `FileStoreTest` | 4015a18 |
| [`backup` fails once the samples' records pass 32 MiB](backup-fails-past-32-mib.md) | `CopiesTest` | dcfd46d |
| [A backup breaks off when all sources of its present file are drained](backup-loses-its-sources-within-a-file.md) | `DrainedTransferTest` | bc10284 |
| [Behind a load balancer the command line is told that its token is unknown](balancer-refuses-valid-token.md) | `CallersTest` | 736470b |
| [`--format bed` leaves out a selected locus](bed-drops-a-selected-locus.md) | `OutputFormatTest` | c6bc37c |
| [A bedGraph of whole numbers, or row names, move columns](bed-layout-guesses.md) | `MisreadRegionsTest` | 5945cf6 |
| [A BED's strands are dropped in silence](bed-strands-dropped.md) | `MisreadRegionsTest` | 7d8fb1c |
| [A BioMart table loads with every start one base too high](biomart-export-loads-one-off.md) | `MisreadRegionsTest` | e91024b |
| [A batch within the limits ends the node that builds it, and then the next](builds-are-in-no-budget.md) | `e2e/batches.test.js`, `BulkMemoryTest`, `HeapRoomTest`, `SlowExportTest` | e75920e |
| [After a restart, a query's id cancels another query](cancel-hits-another-query.md) | `CallersTest` | 736470b |
| [A cancelled query is sent again to the next URL](cancelled-query-runs-again.md) | `HttpServiceTest` | 736470b |
| [A `CASE` or `nullif` that gives a locus or NULL cannot be planned](case-that-gives-a-locus-or-null-fails.md) | `StandardMeaningTest` | 19bb6c2 |
| [A correlated subquery that selects a cast is refused over many outer rows](cast-in-subquery-too-large.md) | `PlannerTest`, `PostgresAgreesTest` | 1b0408f |
| [Nothing bounds the catalog's bytes](catalog-has-no-bound.md) | `CatalogStateTest` | ed0d95d |
| [A change whose reply is lost is made again, over a later change](change-made-twice.md) | `ChangeOnceTest`, `OpenChangeTest` | 5e6d25f |
| [A change that does not fit the disks is built again and again, and keeps them full](change-that-does-not-fit-the-disks.md) | `TriesTest`, `FullDisksTest`, `LoaderTest` | cb974e6 |
| [`check` misses damage on the disk while the cache is sound](check-misses-damage-under-cache.md) | `FileStoreTest` | dcfd46d |
| [`check` waits for a paused node without end](check-waits-for-a-paused-node.md) | `CopiesTest` | acc364f |
| [A `CHR2` that names no other contig shrinks a structural variant to one base](chr2-drops-end.md) | `MisreadRegionsTest` | 406c8d5 |
| [Clean-up deletes the only copy when the catalog is wrong](clean-up-trusts-a-wrong-catalog.md) | `CleanUpTest` | dcfd46d |
| [A cloned node and its source evict each other](cloned-folder-evicts-its-source.md) | `OwnPastTest` | 84c322d |
| [A column's name is written into Java source that the node compiles](column-name-becomes-java-source.md) | `StandardMeaningTest` | eabb31d |
| [A column named `pi` reads as 3.14159, and one named `unknown` as NULL](column-named-pi-or-unknown.md) | `StandardMeaningTest` | c8b0cb6 |
| [`FROM a, b RIGHT JOIN c` joins `a` and `b` first](comma-before-outer-join.md) | `StandardMeaningTest` | 7c53c4d |
| [`USING` takes the first of two columns of its name](comma-before-using.md) | `StandardMeaningTest`, `RefusalTest` | 0e3aa42 |
| [A `RIGHT`, `FULL` or `NATURAL` join after a comma hides a table from `UNNEST`](comma-hides-table-from-unnest.md) | `StandardMeaningTest` | 0e3aa42 |
| [Compiling a query of many windows fills the heap](compiling-ends-node.md) | `RefusalTest` | 37d36e0 |
| [An answer stayed on the page after its token was revoked](console-answer-outlives-token.md) | `e2e/console-tls.test.js` | 6f3d3aa |
| [The census form lost its tracks, or changed the question](console-census-tracks-stale.md) | `e2e/console-tls.test.js` | 6f3d3aa |
| [The console cuts a pasted motif, and throws sound answers away](console-cuts-and-drops.md) | `e2e/console.test.js`, `e2e/console-tls.test.js` | 8b3b484 |
| [A failed download read as if the answer on the screen were cut](console-download-error-blames-answer.md) | `e2e/console-tls.test.js` | 6f3d3aa |
| [A download held other rows than the screen](console-download-has-other-rows.md) | `e2e/console-tls.test.js`, `ApiTest` | 98640a0 |
| [A census and its link gave different plots](console-link-plots-otherwise.md) | `e2e/console-tls.test.js` | 6f3d3aa |
| [A plot changed values, and gave rows the same label](console-plot-changes-values.md) | `e2e/console-tls.test.js` | 6f3d3aa |
| [A proxy's error was shown as a JSON syntax error](console-proxy-error-unreadable.md) | `e2e/console-tls.test.js` | 6f3d3aa |
| [A reader was told that no queries were running](console-reader-sees-no-queries.md) | `e2e/console-tls.test.js` | 6f3d3aa |
| [Each refresh of the cluster page reset scrolling and focus](console-refresh-resets-page.md) | `e2e/console-tls.test.js` | 6f3d3aa |
| [Samples showed old rows in an outage](console-samples-outlive-error.md) | `e2e/console-tls.test.js` | 6f3d3aa |
| [A search for `male` found the female samples](console-search-merges-tags.md) | `e2e/console-tls.test.js` | 6f3d3aa |
| [NULL looked like empty text, and attributes showed their escapes](console-values-not-as-they-are.md) | `e2e/console-tls.test.js` | 6f3d3aa |
| [The console waited for a paused node with no word](console-waits-without-word.md) | `e2e/console-tls.test.js` | 6f3d3aa |
| [A retag or a restore within the bounds on attributes ends a node](copies-of-attributes-end-a-node.md) | `SharedRecordsTest` | 89524ae |
| [The best hit of an exact search is refused as a test of `mismatches`](correlated-best-hit-refused.md) | `StandardMeaningTest` | 0e3aa42 |
| [A CSV row with an extra cell is misread](csv-row-with-extra-cell.md) | `MisreadTablesTest` | 5945cf6 |
| [A cut `arrow` answer can read as whole](cut-arrow-looks-whole.md) | `OutputFormatTest` | 736470b |
| [A backup that is cut after its settings restores as an empty cluster](cut-manifest-restores-as-empty.md) | `BackupStreamTest` | 3dff669 |
| [A large load never commits if its builder is cut off again and again](cut-off-builder-throws-work-away.md) | `BuildTurnsTest` | 9a91f95 |
| [A node that is cut off as it commits holds the command for over 45 s](cut-off-node-holds-a-change.md) | `ClientTest` | b7bb15d |
| [A node that is cut off says that a valid token is unknown](cut-off-node-refuses-new-token.md) | `CallersTest` | 736470b |
| [A node whose disk has died stays a replica](dead-disk-still-counts-as-a-copy.md) | `DiskWatchTest` | dcfd46d |
| [The upgrade from 0.1.0 never ends with the stated room, if the cohort turns deep](deep-migration-stuck-with-stated-room.md) | `MigrationCrashTest` | 86367bc |
| [A degenerate motif is taken for a name, and other lists are misread](degenerate-motif-taken-for-name.md) | `MisreadTablesTest` | 7d8fb1c |
| [A list of degenerate motifs runs on past its timeout](degenerate-motifs-outlive-timeout.md) | `GatewayTest` | e45065b |
| [A version's number is used again after two voters lose their logs but keep their identities](deleted-logs-reuse-a-version.md) | `OwnPastTest` | e9b4353 |
| [A batch with dense tracks ends two of three nodes](dense-track-load-ends-nodes.md) | `DenseTrackTest` | dcfd46d |
| [Slow uploads of draft assemblies end a node](displaced-uploads-end-a-node.md) | `BulkMemoryTest` | 843c7a5 |
| [`DISTINCT` is refused with an `ORDER BY` that repeats a `FILTER` or a window](distinct-ordered-by-filter.md) | `StandardMeaningTest` | cd45e02 |
| [`drain` says "can be stopped" of a node that is serving a query](drain-forgets-work-it-serves.md) | `DrainTest` | bae57a6 |
| [A drain leaves one voter, and one lost disk takes back a version](drain-leaves-one-voter.md) | `VoterFaultsTest` | 84c322d |
| [`drain` calls a node empty that has only changed its name](drain-loses-a-renamed-node.md) | `DrainTest` | 9be7357 |
| [`drain` says "can be stopped" of a node whose listing began while it waited](drain-misses-work-begun-while-it-waits.md) | `DrainTest` | 33af1dd |
| [Drain does not wait for a restore, nor for a load between its tries](drain-passes-over-a-restore.md) | `DrainedTransferTest`, `DrainTest` | 660ff3a |
| [`drain` never ends while another node's disk is full](drain-stuck-beside-full-disk.md) | `UpkeepTest` | e675374 |
| [`drain` calls a node empty on the word of one that is cut off](drain-trusts-cut-off-node.md) | `DrainTest` | dcfd46d |
| [Nodes that `drain` has called empty get the only copies of a load](drained-nodes-get-only-copies.md) | `CopiesTest` | dcfd46d |
| [A prompt restart after a drain waits for the drained voter](drained-voter-blocks-restart.md) | `OwnPastTest` | 84c322d |
| [A command waits without end on a connection that was dropped in silence](dropped-connection-hangs.md) | `ClientTest`, `ApiTest` | 2c62e23 |
| [An empty `SEQSHARD_CA` fails the command line, and the R recipe prints no keys](empty-ca-and-keys-in-r.md) | `e2e/clients.test.js` | 43edd03 |
| [A node that restarts with an empty folder fails other nodes' counts in the merge tree](empty-node-fails-merged-counts.md) | `ScatterPressureTest` | e45065b |
| [A compressed body is refused with advice on URLs](encoded-body-blames-the-url.md) | `HttpServiceTest` | 7a90775 |
| [Two regions' `attributes` are both equal and unequal](equal-attributes-compare-unequal.md) | `EqualAttributesTest` | dca76b3 |
| [Commands exit with 2, "nothing changed", though their change was made](exit-2-though-made.md) | `ChangeOnceTest`, `LoaderTest`, `ChangeOrderTest` | 5e6d25f |
| [`export` of an absent track looks like an empty one](export-absent-track-looks-empty.md) | `ExportTrackTest` | 736470b |
| [`export --track` fails on a large track](export-track-too-large.md) | `ExportTrackTest` | 736470b |
| [A port that was taken for a moment ends the node later](failed-bind-ends-a-later-start.md) | `HttpServiceTest` | 62db6ac |
| [After a first start that failed, a founder waits for its seeds](failed-first-start-counts-as-a-founding.md) | `NodeCommandTest` | 83f5568 |
| [A failed look-up of a voter's logs is taken for having none](failed-look-up-hides-the-logs.md) | `SeatFoldersTest` | 7422ed7 |
| [A fault that passes stops a node for good](failed-look-up-stops-a-node-for-good.md) | `NodeCommandTest`, `FolderLockTest` | 8839f15 |
| [A command whose result could not be written exits with 0](failed-output-exits-0.md) | `e2e/commands.test.js` | 736470b |
| [A subquery with a cast scans once for each row of a `LIMIT`](failing-subquery-runs-for-each-row.md) | `PlannerTest` | 0e3aa42 |
| [Nine fixes had no test](fixes-without-tests.md) | see the entry | 7694c9a |
| [A load that fills the disks ends with the name of a Java exception](full-disk-shows-an-exception.md) | `RpcErrorsTest` | cdb22bf |
| [A gene in several rows gets a promoter for each](gene-in-parts-gets-two-promoters.md) | `MisreadRegionsTest` | 5945cf6 |
| [A gene in numbered parts loses its promoter to another gene of its `ID`](gene-with-parts-swallows-another.md) | `MisreadRegionsTest` | b26ba96 |
| [GFF attributes are garbled, and first rows are dropped as a header](gff-rows-and-attributes.md) | `MisreadRegionsTest` | 5945cf6 |
| [`grouping` of a key that holds a subquery is wrong](grouping-of-a-subquery-key.md) | `StandardMeaningTest` | cd45e02 |
| [A promoter on a GTF's circular contig is clipped in silence](gtf-circular-promoter-clipped.md) | `MisreadRegionsTest` | 99ca3b5 |
| [In `HAVING`, an alias hides a column in `FILTER` and as a key of `ROLLUP`](having-reads-alias-not-column.md) | `StandardMeaningTest` | 7c53c4d |
| [A `HAVING` with no key and no aggregate cannot be planned](having-without-key-or-aggregate.md) | `StandardMeaningTest` | cd45e02 |
| [VCF records without their header are read as BED](headerless-vcf-read-as-bed.md) | `MisreadRegionsTest` | 5945cf6 |
| [A division by zero is reported as an overflow](hot-division-blames-overflow.md) | `HotDivisionTest` | e2ccb45 |
| [`IN` with a list of integers misses a double past 2^53 that `=` finds](in-list-misses-large-doubles.md) | `StandardMeaningTest` | 78b988e |
| [Infinity and NaN give wrong answers, or 500](infinity-and-nan.md) | `StandardMeaningTest` | 7c53c4d |
| [After a restart of all nodes, small queries stand for a minute](kb1-long-calls-starve.md) | `HeavyLaneTest` | e45065b |
| [A burst of small loads fails on the number of files](kb10-burst-of-loads-fails.md) | `MappingsTest` | 7cec56e |
| [A purge with nothing to rebuild keeps a withdrawn sample's template](kb11-purged-text-stays.md) | `PurgeTest` | dcfd46d |
| [Loci that are kept to different samples are compared in silence](kb13-loci-kept-apart.md) | `RefusalTest` | c14e389 |
| [A test of `mismatches` through a count is not refused](kb14-unbounded-mismatches.md) | `RefusalTest` | c14e389 |
| [A call that is made as its channel goes idle is not woken](kb17-call-queued-on-idle-channel.md) | `IdleRaceTest` | 07cf372 |
| [One failed `accept` shuts the clients' port for good](kb18-failed-accept-shuts-port.md) | `HttpServiceTest` | 736470b |
| [A stall of shared storage ends every node](kb19-shared-stall.md) | `DiskWatchTest`, `StallsTest` | dcfd46d |
| [One slow node fails queries that a dead one would not](kb2-crawling-node.md) | `ScatterPressureTest`, `EffortTest` | e45065b |
| [`load --dry-run` passes batches that `load` refuses](kb22-dry-run-passes-refused-batch.md) | `BatchLimitsTest` | afd7f7c |
| [Replicas that are only busy give `RANGES_UNAVAILABLE`](kb7-busy-ranges-named-lost.md) | `ScatterPressureTest` | e45065b |
| [A flood of new TLS connections fails other users' queries](kb8-flood-of-handshakes.md) | `HandshakeFloodTest` | f923880 |
| [The only try of a change is told that nothing was changed](kl10-own-change-told-as-earlier.md) | `ChangeOrderTest` | 5e6d25f |
| [A slow export of a fragmented genome holds up loads](kl8-slow-export-holds-up-loads.md) | `SlowExportTest` | c4f661a |
| [A large alias file passes the dry run, and cannot be loaded](large-alias-file.md) | `BatchLimitsTest` | afd7f7c |
| [Batches within the stated limits are refused](large-batch-refused.md) | `BatchLimitsTest`, `ManyUploadsTest` | 94071e9 |
| [A catalog of over 128 MiB never serves again after a restart](large-catalog-never-restarts.md) | `VoterFaultsTest` | 07cf372 |
| [A load of over 18,000 files gives up after a purge](large-load-not-sent-again.md) | `LoaderTest` | afd7f7c |
| [A late load brings back a removed sample, if a pin shows an older one of its name](late-load-beside-pin.md) | `ChangeOrderTest` | 5e6d25f |
| [A late admin call that has a body is carried out, though its client hung up](late-request-with-body.md) | `ChangeOnceTest` | 5e6d25f |
| [A correlated subquery in `HAVING` cannot be planned unless it is the first](later-subquery-of-having.md) | `StandardMeaningTest` | cd45e02 |
| [Four small untruths, from testers' leads](leads-of-the-client-and-operator-testers.md) | `UpkeepTest`, `MisreadTablesTest`, `e2e/clients.test.js`, `e2e/console.test.js` | a1d8e5f |
| [A `LEFT JOIN` loses all rows, and `DISTINCT` keeps repeated NULLs](left-join-loses-all-rows.md) | `StandardMeaningTest` | 1b0408f |
| [A founder that loses its folder and its secret founds a second cluster](leftover-create-makes-new-secret.md) | `NodeCommandTest` | 79c47b8 |
| [One user's listings get every listing of other users refused](listing-flood-refuses-others.md) | `ShardLimitsTest` | e45065b |
| [A load that adds no text is acknowledged while ranges have one copy](load-acknowledged-with-one-copy.md) | `CopiesTest` | dcfd46d |
| [A load that starts during a restore keeps the old halo](load-during-restore-gets-wrong-halo.md) | `CopiesTest` | dcfd46d |
| [Changes that leave a sample as it is refuse each other, and starve a load](loads-sharing-a-stored-sample-fail.md) | `ChangeOrderTest` | f8c3f33 |
| [A deep cohort refuses the census of a repeat with 10 million hits a sample](local-seek-refuses-a-repeat.md) | `RepeatMemoryTest` | e45065b |
| [`log10(1000)` is below 3](log10-of-1000-is-below-3.md) | `StandardMeaningTest` | 37f7338 |
| [One or two voters wait at a restart for nodes that are gone for good](lone-voter-never-restarts.md) | `OwnPastTest`, `CatalogStateTest` | 8c4174f |
| [A restart without most of the logs uses a version's number again](lost-logs-reuse-a-version.md) | `OwnPastTest` | 8c4174f |
| [A lost reply to `token add --replace` locks the only admin out](lost-reply-locks-out-admin.md) | `ChangeOnceTest` | 04e91ae |
| [A change that was made is answered with an error](made-change-is-answered-with-an-error.md) | `HttpServiceTest` | 62db6ac |
| [A repeated column takes the name that the query gave to another](made-up-name-takes-a-given-one.md) | `KnownAnswersTest` | 638464b |
| [A million contigs with long names are refused](many-contigs-now-too-large.md) | `GenomeStagerTest` | b71c889 |
| [A merge that spans a purge leaves a file after `purge` has exited with 0](merge-outlives-a-purge.md) | `SweeperTest` | 63a4356 |
| [The upgrade never ends with the room that the manual asks for](migration-stuck-with-stated-room.md) | `MigrationCrashTest`, `ChoresTest` | dcfd46d |
| [`min` or `max` of long text over many groups ends a node](min-max-text-ends-node.md) | `PlannerTest` | 7c53c4d |
| [`check` and `status` accept a missing third copy](missing-third-copy-not-reported.md) | `ThirdCopyTest` | 0f4ea3b |
| [A call ignores a parameter that it does not have, and does something else for good](misspelt-parameter-changes-data.md) | `CallersTest` | 7d8fb1c |
| [A mistyped chrom keeps the shards busy long after its query has ended](mistyped-chrom-outlives-timeout.md) | `ShardLimitsTest` | e45065b |
| [More valid queries fail](more-valid-queries-fail.md) | `StandardMeaningTest`, `RefusalTest` | 7c53c4d |
| [A motif list's header is searched as a motif](motif-header-searched-again.md) | `MisreadTablesTest` | 29928ae |
| [A motif list drops a row whose motif has a degenerate letter](motif-list-drops-degenerate-row.md) | `MisreadTablesTest` | 5945cf6 |
| [A motif list's wrong column is searched](motif-list-wrong-column.md) | `MisreadTablesTest` | 5945cf6 |
| [A former founder ignores `--join`, and goes back to the cluster that it was drained from](moved-founder-rejoins-old-cluster.md) | `NodeCommandTest` | b004d90 |
| [A name is taken for a farther column, and a valid query is refused](name-means-a-farther-column.md) | `StandardMeaningTest` | 575df6f |
| [A frame that is added to a named window is dropped](named-window-loses-frame.md) | `StandardMeaningTest` | 7c53c4d |
| [The new command line locks the only admin out of a cluster that runs 0.2.0](new-command-line-locks-out-the-admin.md) | `ClientTest` | 89524ae |
| [`NOT EXISTS` loses rows, and `DISTINCT` keeps some twice](not-exists-loses-rows.md) | `StandardMeaningTest` | 7c53c4d |
| [`string_agg` leaves out a row whose separator is NULL](null-separator-drops-text.md) | `StandardMeaningTest` | 1b0408f |
| [A `WITH` table that is read twice is held with all its columns](numbered-with-now-too-large.md) | `PlannerTest` | 0e3aa42 |
| [`OFFSET` over a subquery with `LIMIT` gives rows that the subquery does not have](offset-over-limit.md) | `StandardMeaningTest` | 7c53c4d |
| [In a subquery, an `ON` after a comma takes the comma's table for the outer one](on-after-comma-takes-wrong-table.md) | `OnAfterCommaTest` | b0319f0 |
| [One exception ends the task that drives every timeout](one-failure-ends-all-timeouts.md) | `HttpServiceTest` | 27d2105 |
| [One change that is too large for the catalog gets the others in its build refused](one-load-refuses-its-batch.md) | `ChangeOrderTest` | 94071e9 |
| [One missing locale garbles SQL and tags](one-missing-locale-garbles-text.md) | `e2e/commands.test.js` | 736470b |
| [One row with spaces changes how all BED rows are read](one-spaced-row-splits-bed-names.md) | `MisreadRegionsTest` | 5945cf6 |
| [One user's sorts get other users' counts refused](one-users-sorts-refuse-others.md) | `MemoryBudgetTest`, `GroupTotalsTest` | 23e5454 |
| [Ordinary files with one meaning are refused](ordinary-files-refused.md) | `MisreadRegionsTest`, `MisreadTablesTest` | 5945cf6 |
| [Two `backup --update` runs that overlap ruin the folder](overlapping-backups-ruin-folder.md) | `BackupTest` | dcfd46d |
| [A PAM on one search spreads to another that is joined to it by `sequence`](pam-spreads-over-join.md) | `StandardMeaningTest` | 7c53c4d |
| [Retags of different samples, sent at once, fail with no fault](parallel-retags-fail.md) | `ChangeOrderTest` | 5e6d25f |
| [With a pinned version, a restart of all nodes can drop the log's last changes](pinned-version-drops-log.md) | `RegroupingTest` | abcf4b2 |
| [Planning goes on past a query's timeout](planning-ignores-timeout.md) | `PlannerTest` | 7c53c4d |
| [Queries that take long to plan keep others out](planning-starves-others.md) | `PlannerTest` | 0e3aa42 |
| [`position(x IN ('ACGT'))` is one too high](position-in-parenthesised-text.md) | `StandardMeaningTest` | 0e3aa42 |
| [Two rare files put a promoter in the wrong place](promoter-in-wrong-place.md) | `MisreadRegionsTest` | 406c8d5 |
| [A gene gets a second promoter, depending on the order of the rows](promoters-depend-on-row-order.md) | `MisreadRegionsTest` | b71c889 |
| [After the upgrade, `purge` keeps a track that was replaced under 0.1.0](purge-after-upgrade-keeps-replaced-track.md) | `PurgeTest` | dcfd46d |
| [A purge that starts again builds on a state older than its ticket](purge-builds-on-an-older-state.md) | `PurgeTest` | bae57a6 |
| [Looking for purged records can delete a running voter's newest log segment](purge-deletes-a-voters-new-segment.md) | `SeatFoldersTest` | e0e83a6 |
| [`purge` fills the disk and fails with the room that the manual asked for](purge-fails-with-stated-room.md) | `PurgeTest` | fa773f1 |
| [A purge keeps a half-sent snapshot of the catalog](purge-keeps-half-sent-snapshot.md) | `PurgedRecordsTest` | 142ca1c |
| [A purge that was made is reported as "cannot connect"](purge-made-but-reported-failed.md) | `ChangeOnceTest`, `LoaderTest` | 5e6d25f |
| [A purge whose reply is lost runs again, and erases what came since](purge-made-twice.md) | `ChangeOnceTest` | 5e6d25f |
| [A purge misses a copy of the catalog that a crash left half saved](purge-misses-half-saved-catalog.md) | `NodeFolderTest` | 41c9723 |
| [A purge of a very large catalog ends nodes](purge-of-full-catalog-ends-nodes.md) | `SeatFoldersTest` | 62c61a5 |
| [A purge may pass a node that is about to get an erased file](purge-passes-a-node-without-files.md) | `SweeperTest` | 22de68e |
| [A purge exits with 0 though a staged file could not be deleted](purge-passes-over-failed-deletions.md) | `SweeperTest` | 9593f90 |
| [A purge that starts again erases what was removed after it began](purge-starts-again-as-a-new-one.md) | `PurgeTest` | 41c9723 |
| [A purge that makes the cohort deep fails with the room that the manual asks for](purge-that-turns-deep-fails-with-stated-room.md) | `PurgeTest` | f7c822b |
| [`purge` exits with 0 while nodes still map the old files](purged-files-stay-mapped.md) | `MappingsTest`, `WarmFilesTest` | 7d8fb1c |
| [`queries` lists only a part, in silence](queries-lists-a-part.md) | `OutageTest` | f4da6a0 |
| [Quoted cells in a VCF, GTF or GFF3 lose ends and names](quoted-cells-in-gff-and-vcf.md) | `MisreadRegionsTest` | 5945cf6 |
| [The R recipe runs only the first line of a query](r-recipe-runs-first-line.md) | `e2e/clients.test.js` | 6941de8 |
| [Rare valid queries are refused](rare-valid-queries-refused.md) | `StandardMeaningTest`, `RefusalTest` | ab9065e |
| [Several spellings give a wrong answer in silence](rare-wrong-answers.md) | `StandardMeaningTest`, `RefusalTest` | 7c53c4d |
| [The stricter readers lost promoters, and refused files that 0.2.0 read](readers-refuse-or-misread-after-their-fixes.md) | `MisreadRegionsTest`, `MisreadTablesTest` | 08de6cc |
| [The Python and R recipes change values, and skip the TLS check](recipes-change-values.md) | `e2e/clients.test.js` | 736470b |
| [`--recover` drops a version that a surviving node serves](recover-ignores-surviving-nodes.md) | `OwnPastTest` | 84c322d |
| [`--recover` uses a version's number again if a log is damaged in the middle](recover-with-damaged-log-reuses-version.md) | `DamagedLogTest`, `SeatFoldersTest` | 466113b |
| [After `--recover`, clean-up deletes the files of the very last version](recovery-deletes-the-last-versions-files.md) | `CleanUpTest` | 902a812 |
| [After a recovery, a cluster that was never loaded takes no backup](recovery-spoils-a-restore.md) | `CatalogStateTest` | b60d6e0 |
| [A change is refused with 409, and is then made](refused-change-is-made.md) | `ChangeOrderTest` | 5e6d25f |
| [Removals of other samples keep a load from committing](removals-starve-load.md) | `ChangeOrderTest` | 5e6d25f |
| [`remove` of a new sample does not stop the stopped load that brings it](remove-does-not-stop-stopped-load.md) | `ChangeOrderTest` | 96b3ae7 |
| [A repeated `remove` names a version that has the sample](remove-names-version-with-sample.md) | `ChangeOrderTest` | 16d67d0 |
| [A voter that returns under another name is never replaced](renamed-voter-never-replaced.md) | `VoterFaultsTest` | 07cf372 |
| [A repair fills the disks, and the catalog can then never restart](repair-fills-disks-and-locks-the-catalog.md) | `FileStoreTest`, `SmallDiskTest` | 0f1f5d5 |
| [Two full disks block a repair, though other nodes have room](repair-tries-one-stand-in.md) | `UpkeepTest` | 2371361 |
| [Censuses of a repeat end the node that takes them](repeat-censuses-end-a-node.md) | `GatewayTest`, `ScatterPressureTest`, `e2e/memory.test.js` | df2e29f |
| [The repeat of a change that was made gets 413, "Nothing was changed"](repeat-of-a-made-change-is-too-large.md) | `RefusedRepeatTest` | a439467 |
| [A repeated restore is refused in a cluster that has been recovered](repeated-restore-after-a-recovery.md) | `BackupTest` | bc10284 |
| [`string_agg` of one long value that a join repeats ends a node](repeated-text-ends-node.md) | `PlannerTest` | 7c53c4d |
| [Of two genotype columns with one name, the first is loaded](repeated-vcf-column.md) | `MisreadRegionsTest` | 5945cf6 |
| [A node's restart fails a load, which blames the user's file](restart-fails-track-upload.md) | `LoaderTest` | 5e6d25f |
| [A repeat of an old purge deletes the files that a later recovery has set aside](repeated-purge-deletes-files-set-aside.md) | `PurgeTest` | 38258c6 |
| [`restart` takes a node out of a cluster that runs 0.2.0, and hangs](restart-strands-a-node-of-an-earlier-release.md) | `LocalClusterTest` | cf6635d |
| [`restore` exits with 2 though it took effect](restore-exits-2-though-made.md) | `ChangeOnceTest` | 5e6d25f |
| [A restore fails if a node is drained or restarted while it runs](restore-fails-beside-drain.md) | `CopiesTest` | d062bad |
| [A restore fails if one node takes no files](restore-stops-at-one-full-disk.md) | `CopiesTest` | acc364f |
| [A restore through a nearly full node is sent again for a minute, and tries no other](restore-through-a-full-node.md) | `FullDisksTest` | c114ec1 |
| [Retags of a cohort with many attributes end the node, and it cannot start again](retagged-catalog-cannot-restart.md) | `CatalogStateTest` | b08d9d7 |
| [Retags keep an `amend` that only adds a track from committing](retags-starve-amend.md) | `ChangeOrderTest` | cfb1438 |
| [Retagging other samples keeps a purge from committing](retags-starve-purge.md) | `ChangeOrderTest`, `PurgeTest` | 5e6d25f |
| [A request that is still being sent outlives `revoke`](revoked-token-starts-query.md) | `CallersTest` | 736470b |
| [A running query keeps its first picture of the replicas](running-query-keeps-old-replicas.md) | `GatewayTest`, `NeedTest`, `DrainTest` | e45065b |
| [A condition on the sample that could fail no longer narrows the scan](sample-condition-loses-pushdown.md) | `PlannerTest` | 0e3aa42 |
| [A load gives up at its second lost connection](second-fault-ends-load.md) | `RetriesTest` | 5e6d25f |
| [One listing of long `sequence_at` values ends a node](sequence-listing-ends-node.md) | `LongTextListingTest` | e45065b |
| [`INTERSECT` and `coalesce` escape the checks on comparisons](set-operation-compares-in-silence.md) | `RefusalTest`, `StandardMeaningTest` | 8499ab2 |
| [A stall of shared storage that holds up reads ends nodes](shared-stall-of-reads.md) | `StallsTest`, `HungDiskTest` | 2c79225 |
| [The shell runs half a query when a comment ends in a semicolon](shell-runs-half-a-query.md) | `SqlShellTest` | 736470b |
| [Calcite's simplifier fails its own checks after it works out a `nullif`](simplifier-breaks-its-own-rules.md) | `StandardMeaningTest` | 7c53c4d |
| [`since_index` covers a change that its client cannot see yet](since-index-covers-unseen-change.md) | `ChangeOnceTest` | 935de13 |
| [A change with `since` is made although one of its samples has changed](since-passes-over-changed-sample.md) | `ChangeOrderTest` | 16d67d0 |
| [A slow disk on the leader holds up every change](slow-disk-on-leader-stops-changes.md) | `SlowLeaderTest` | 07cf372 |
| [A slow upload of a draft assembly stops another load's build](slow-upload-stops-builds.md) | `BulkMemoryTest` | b71c889 |
| [Small breaks in the command line](small-command-line.md) | `ClientTest`, `FolderLockTest`, `ChangeOnceTest`, `e2e/commands.test.js` | 736470b |
| [Small breaks in the HTTP API, the formats and the audit log](small-http-and-formats.md) | `OutputFormatTest`, `HttpServiceTest`, `CallersTest` | 736470b |
| [Small breaks in `versions`, `restart`, `status --wait` and the upgrade](small-operator-commands.md) | `CatalogStateTest`, `e2e/commands.test.js` | e88a160 |
| [A split or purge after a drain breaks a running backup or query](split-after-drain-breaks-running-work.md) | `GatewayTest` | 7c7f2fb |
| [A shared VCF with `type=` loses calls or is refused](split-shared-vcf-type.md) | `MisreadTablesTest`, `MisreadRegionsTest` | 5945cf6 |
| [A row whose contig is a spreadsheet's error is dropped as a comment](spreadsheet-error-passes-for-a-comment.md) | `MisreadRegionsTest` | 5af61dc |
| [Items before `*`, over a join with USING, shift and lose columns](star-after-using-shifts-columns.md) | `StarsTest` | 233888e |
| [`*` over a join gives one column the name of another](star-gives-a-column-anothers-name.md) | `StarsTest` | 233888e |
| [An unstranded GenomicRanges table loads with every start one base too high](star-strands-out-of-place.md) | `MisreadRegionsTest` | 99ca3b5 |
| [A node that waits for its cluster logs stack traces](start-logs-stack-traces.md) | `ChoresTest` | 83f5568 |
| [`status --wait` calls the cluster whole while an emptied node has no file](status-trusts-a-node-that-has-not-joined.md) | `ClusterStatusTest` | b7976e5 |
| [`status` calls the cluster whole while a voter cannot vote](status-whole-beside-full-voter.md) | `VoterFaultsTest` | b60d6e0 |
| [A stopped load is made after a later command, and undoes it](stopped-load-overrides-later-command.md) | `ChangeOrderTest`, `ChangeOnceTest` | 5e6d25f |
| [`'same'` borrows the strand of another table](strand-borrowed-from-outer-table.md) | `RefusalTest` | 0e3aa42 |
| [A subquery before `IN`, `ANY` or `ALL` is passed over by every rewrite](subquery-before-in-not-rewritten.md) | `StandardMeaningTest` | ab9065e |
| [A correlated subquery in the `ON` of a `LATERAL` or an `UNNEST` is refused](subquery-in-on-of-lateral.md) | `StandardMeaningTest` | ab9065e |
| [A subquery's conditions are taken to keep its outer row's loci apart](subquery-keeps-outer-loci-apart.md) | `StandardMeaningTest`, `PostgresAgreesTest` | 0e3aa42 |
| [SVLEN wins over END](svlen-overrides-end.md) | `MisreadRegionsTest` | 5945cf6 |
| [A listing of long values in the format `table` ends a node](table-listing-ends-node.md) | `OutputFormatTest` | dffa652 |
| [Pairing tumours with their normals fails with "no sample NA"](tagged-spreads-over-join.md) | `StandardMeaningTest` | 7c53c4d |
| [Censuses of a tandem repeat in 9,000 samples end the shards that hold it](tandem-repeat-censuses-end-shards.md) | `e2e/memory.test.js` | 5964ca8 |
| [A test of late changes fails for one port in 138](test-fails-by-a-port.md) | `ApiTest`, `LateChangesTest` | 22c0fb0 |
| [On two cores the catalog's tests use up the direct memory](tests-use-up-direct-memory-on-two-cores.md) | `OwnPastTest`, `VoterFaultsTest`, `RandomFaultsTest` | 73f11ff |
| [A node with TLS does not start on a full disk](tls-node-does-not-start-on-a-full-disk.md) | `CertificateRenewalTest` | 484e429 |
| [A load that is too large gets the others in its build refused](too-large-load-fails-shared-build.md) | `ChangesTest` | 3d1d1df |
| ["Which sample has the highest total score?" often finds no row](top-sum-finds-no-row.md) | `RowOrderTest` | 7c53c4d |
| [`100.` is an integer, so `100. * a / b` truncates in silence](trailing-point-is-an-integer.md) | `StandardMeaningTest` | 78b988e |
| [The first voter and a node with `--recover` regroup in turn for ever](two-nodes-regroup-in-turn.md) | `RecoveryTurnsTest`, `OwnPastTest` | cc9ef25 |
| [Two nodes that are both given `--recover` form two catalogs](two-recoveries-form-two-catalogs.md) | `RecoveryTurnsTest` | 466113b |
| [Calls at once for one new user each get a token, and only the last works](two-tokens-for-one-new-user.md) | `ChangeOnceTest` | 5e6d25f |
| [Three rare faults of rewrites: an order lost, a 500 and a refusal](types-and-order-lost-in-rewrites.md) | `RowOrderTest`, `StandardMeaningTest` | 706a30f |
| [A node that nobody can call counts as up](uncallable-node-counts-as-up.md) | `VoterFaultsTest`, `CallBacksTest`, `BuildTurnsTest` | e34878b |
| [A `UNION` with text makes another branch sort its numbers as text](union-sorts-branch-as-text.md) | `StandardMeaningTest` | 9a30c15 |
| [`versions --unpin P --days 365` ends a version that the new rule retains](unpin-with-wider-rule-ends-version.md) | `CatalogStateTest` | 41c9723 |
| [A leader that nobody can call stays leader](unreachable-leader-stops-changes.md) | `VoterFaultsTest` | 84c322d |
| [A node that nobody can call holds the build turn](unreachable-node-holds-build-turn.md) | `BuildTurnsTest` | 7097395 |
| [One unreadable file blocks every update of a backup](unreadable-file-blocks-backup-update.md) | `BackupTest` | bc10284 |
| [A file with an unreadable sector is never fetched again](unreadable-sector-never-repaired.md) | `FileStoreTest`, `ChoresTest` | dcfd46d |
| [A file whose name could not be synced counts as a copy](unsynced-name-counts-as-durable.md) | `FileStoreTest` | dcfd46d |
| [`up` fails after five minutes of a sound migration](up-gives-up-a-long-migration.md) | `LongMigrationTest`, `PatienceTest` | ce91bc6 |
| [`up` on a full disk leaves a node that `down` cannot stop](up-on-a-full-disk-loses-a-node.md) | `NodeProcessTest` | 19c0de4 |
| [`up` on a node's folder overwrites the secret and the only token](up-overwrites-secret-and-token.md) | `e2e/commands.test.js` | e88a160 |
| [`up --recover` gives up nodes that it has yet to start, or drops the flag](up-recover-loses-versions.md) | `LocalClusterTest` | b60d6e0 |
| [`up --recover` recovers nothing if a node cannot start](up-recover-stops-at-a-dead-node.md) | `LocalClusterTest` | 74cc77f |
| [After a recovery, `backup --update` erases the only copy of the lost versions](update-after-recover-erases-only-copy.md) | `BackupTest` | 7b185d4 |
| [`backup --update` replaces a 0.1.0 backup of another cluster](update-replaces-other-clusters-old-backup.md) | `BackupTest` | dcfd46d |
| [A plain upgrade from 0.1.0 acts as if room were short](upgrade-always-takes-the-tight-path.md) | `MigrationCrashTest` | fa773f1 |
| [The upgrade replays an old log by new rules, and then deletes the data](upgrade-replays-log-by-new-rules.md) | `ReleasedRulesTest` | 2cd6dd8 |
| [After an upgrade in place, the launcher runs the old release's classes](upgrade-runs-old-classes-from-cache.md) | `e2e/release.test.js` | 73324b3 |
| [In an upgraded cluster, a rolled-back founder is always taken for a fork](upgraded-founder-taken-for-a-fork.md) | `OwnPastTest` | 83f5568 |
| [After the upgrade, `purge` leaves a purged name in a former voter's log](upgraded-purge-keeps-former-voters-log.md) | `CatalogStateTest` | 86367bc |
| [`USING (sample)` is refused after a join that does make the samples equal](using-after-locus-join-refused.md) | `StandardMeaningTest`, `RefusalTest` | 8499ab2 |
| [Valid queries fail](valid-queries-fail.md) | `StandardMeaningTest`, `PostgresAgreesTest` | 7c53c4d |
| [`purge --verify` fails after the restore of a purged backup](verify-fails-after-restoring-a-purged-backup.md) | `SweeperTest` | 63a4356 |
| [A voter forgets who the members are, and never counts itself admitted](voter-forgets-its-members.md) | `SeatTest` | 1d9acc1 |
| [A voter that dies while it is admitted blocks every later admission](voter-killed-while-admitted-is-never-admitted.md) | `VoterFaultsTest` | 84c322d |
| [The voters stay in the zone that started first](voters-in-one-zone.md) | `VoterFaultsTest` | 07cf372 |
| [Listings whose clients wait end the gateway node](waiting-listings-exhaust-gateway-heap.md) | `ScatterPressureTest` | e45065b |
| [One load of a very wide sheet ends the node](wide-sheet-ends-node.md) | `HeapRoomTest` | 9c47482 |
| [A window's value cannot be sought in a list](window-in-list-cannot-be-planned.md) | `StandardMeaningTest` | 0e3aa42 |
| [Two readers of one `WITH` table see different rows](with-readers-see-different-rows.md) | `RowOrderTest` | 7c53c4d |
| [One change through a node with a wrong date ends retained versions](wrong-date-ends-retained-versions.md) | `VoterFaultsTest`, `CatalogStateTest` | 07cf372 |
| [Losing a zone that holds both relays fails queries in the others](zone-with-both-relays.md) | `RelaysTest` | 84c322d |
