# A backup holds removed samples until a purge

**State:** open

**Test:** expected to fail: `PurgeTest.backupHasNoDirectoryOfARemovedSample`

Admitted in the manual, and shown by an independent model-run tester of loads: after `remove`, a new backup still had the sample's private text.

**Cause.** A backup copies the ranges' files. A sample's private text lies in append-only dictionaries, and every span, mark and suffix entry of other samples points into those by offset.

**Why it is open.** Two ways were tried, on four related genomes of 400 kb. The first had 2,000 bases of its own, and was removed, with no version left that showed it.

- Every file went through the merge that drops samples, as a backup could do while it copies. The removed sample's own bases were still in three text files, and some 7,900 suffix entries were left that a purge drops. The merge keeps the dictionaries, which are the text. Blanking unused stretches would not be enough either: a dictionary is a consensus, and the suffix array holds 36 bases around each of its positions.
- A purge's build gave files without those bases. But only 0.1% of their bytes were in files that existed before. It tiles the whole cohort, holds up all loads, and needs room for a second index. Run without its commit, it would cost that for each backup after any removal, and `--update` would copy everything each time.

So only a purge gives it at a bearable cost. `backup` now says when its files may hold data that its version does not show, and what to do. That is a warning and no fix. `PurgeTest.backupSaysThatItMayHoldARemovedSampleUntilAPurge` tests the flag that it goes by.
