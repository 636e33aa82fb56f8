# A leftover `--create` founds a second cluster, and `--recover` uses a number again

**State:** partly fixed

**Test:** `OwnPastTest.leftoverCreateWaitsForItsSeeds`, `emptyClusterOfALeftoverCreateGivesWay`, `VoterFaultsTest.operatorsWordRecoversFromLostVoters`, `CatalogStateTest.numbersThatARecoveryLeftOutEndNoVersion`, `OwnPastTest.secondRecoveryFromOneVersionPassesTheNumbersOfTheFirst`; what is left, `OwnPastTest.leftoverCreateWithoutItsMarkDoesNotAnswer`

The manual admitted both. An independent model-run tester of the operator's tools showed them: an emptied founder answered that there were no samples, and after a recovery version 2 had another content.

**Cause.** Silent seeds were taken for "no cluster". A recovery made the index leap, but not the version.

**Fix of `--create`.** The plain fix is never to found while a seed is silent. It was not made: the released manual lets a founder with `--join` start first and serve, and most of the testers' scripts wait for just that. Their first start and the faulty one have the same options, folder and silence. So the difference is kept where the flag itself survives, outside the folder: a mark beside `--token-file`. With that mark, or if it cannot be written, every seed must say that it has no cluster. A token that lay in the folder is lost with it, and old clients are then refused. Besides, a cluster at version 0 with one node gives way to a caller whose cluster lists that node.

**Fix of `--recover`.** Unless the voters that still have their logs meet every majority, the samples go on as a new version, 1,000,000 higher. Retention counts versions and not numbers, so the leap ends none. The existing test of a recovery from one voter of three now expects the leap.

**A try that failed.** At first only voters with a log counted. The fault harness then broke `ONE_VERSION_A_CHANGE` (seed 7, three nodes): it recovered with two of three voters, one of which had been wiped and had joined again seconds before. That one most likely had no log yet. We then counted a voter whose folder is the one that the catalog lists, and had to [take that back](deleted-logs-reuse-a-version.md). A [damaged log](recover-with-damaged-log-reuses-version.md) does not count either.

**Script.** It exited with 1 before, with 0 of 3 checks held, and with 0 after.

**Cost.** A recovery from a minority is the one case where versions do not rise by one. A founder with seeds and a token file in a read-only folder waits for its seeds.

**Two recoveries from one version** gave the same number, as a model-run tester who checked this entry pointed out. The test showed version 1000002 made after 1000003. The leap first grew with the version's age. A tester of that fix recovered from two different versions, and the node that knew less leapt further. It now grows with the date, by one a second (`RecoveryTest`, which failed before). A random leap, which the tester proposed, would make the numbers differ but could still go back. The date itself as the number was our first idea; files hold a version in 31 bits, so the growth starts anew every 100 days. Seconds since the founding would need no new start, but upgraded clusters have no such date. Nor does any rule help a node that has missed two recoveries, each of which must leap beyond what its own lost voters may have made. Six tests that expected exactly 1,000,000 now read the leap from the catalog, and require its start, its least length, and the versions after it.

**Left.** If the mark is lost too and the token is put back, the node answers from an empty cluster until another node starts. Waiting always for seeds would close that for a node that has some, at the price above. Versions that only lost voters knew exist nowhere else, and a partition cannot be told from a loss, so `--recover` stays the operator's word.

An independent model-run tester checked these arguments. They hold for lost versions and partitions.

A second tester found the edited tests slightly looser, since they set no upper bound on a leap. They now require its exact length. It also held that the new start of the growth every 100 days could be avoided, and was right. A leap now grows by the seconds since the last leap that the catalog knows, or else since 2026. All leaps together then count each second once, which fits 31 bits for over 60 years and needs no date of founding. A wrong date takes at most half of the numbers that are left. Two cases of `RecoveryTest` failed before.

A third tester agrees that lost versions and partitions cannot be helped, and calls the leftover `--create` a choice. Always waiting for seeds, or founding by a command of its own, would close it. Either breaks the start that 0.2.0's manual gives, so neither was built.
