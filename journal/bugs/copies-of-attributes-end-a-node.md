# A retag or a restore within the bounds on attributes ends a node

**State:** fixed

**Test:** `SharedRecordsTest`

An independent model-run tester of [those bounds](retagged-catalog-cannot-restart.md) found both, with 9,000 samples of 220 attributes. After a restart, a retag of all samples ran out of heap. So did the restore of such a cohort whose values had 65 letters.

**Cause.** We had counted each record once. In fact protobuf copies a record's map at each change, and a retag held three copies of each new record. A parsed record also has its own copy of every name and value: after a start each retained state had one, and in a restore the manifest and the catalog had one each. The tester guessed that the sum of the bounds was short, which was so too.

**Fix.** The bounds stay, and the heap holds less.

- `SharedRecords` interns names and values wherever a record enters a state: a commit, a restore, a fetched page, a saved state, a snapshot.
- Saved states, snapshots and manifests are read a record at a time, each shared at once. Protobuf's parser would first make 450 MB of copies.
- An edit's record is made when it is needed, which spares one copy of the maps.

**Result.** Both scripts failed before and held after. So did harder forms of both, in which all 1.98 million values differ and have 65 letters; those were run only after.

**Not chosen.** A lower bound would have passed the scripts. Keeping attributes as raw bytes would take less still, but changes when two records are equal, and makes each query parse them. The collector's deduplication of strings comes too late for a peak.

**Cost.** A start and a commit intern two strings for each attribute that they read.
