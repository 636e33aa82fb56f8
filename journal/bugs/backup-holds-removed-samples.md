# A backup holds removed samples until a purge

**State:** open

**Test:** `PurgeTest.backupHasNoDirectoryOfARemovedSample`

Admitted in the manual, and shown by an independent model-run tester of loads: after `remove`, a new backup still had the sample's private text.

**Cause.** A backup copies the ranges' files. A sample's private text lies in append-only dictionaries, and every span, mark and suffix entry of other samples points into those by offset.

**Why it is open.** Two ways were worked through in the code; neither was built.

- Filtering files as they are copied, with the merge that drops samples, removes directories, spans and regions, but keeps the dictionaries, which are the text. Blanking unused stretches is not enough either: a dictionary is a consensus, and the suffix array holds 36 bases around each of its positions.
- Running a purge's build without its commit gives the right files. But it tiles the whole cohort, holds up all loads, needs room for a second index, and changes every file. Each backup after any removal would cost that, and `--update` would copy everything each time.

So only a purge gives it at a bearable cost. `backup` now says when its files may hold data that its version does not show, and what to do. That is a warning and no fix.
