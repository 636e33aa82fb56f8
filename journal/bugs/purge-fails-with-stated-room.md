# `purge` fills the disk and fails with the room that the manual asked for

**State:** open

**Test:** expected to fail: `PurgeTest.purgeTakesLittleMoreRoomThanTheIndexThatItMakes`

An independent model-run tester of the operator's tools left 1.3 copies of the index free, where the manual asked for one. `purge` filled the disk, tried for a minute and exited with 4. Nothing was changed. With ample room it took 1.9 copies, as the test does.

**Cause.** That of [the migration](migration-stuck-with-stated-room.md): each suffix entry is on the disk twice before the commit, staged and sorted.

**Why it is open.** The migration's way out is to drop the old suffix array first, but queries go on during a purge and need it. Each staged file has entries for every suffix range, so none can go before the last range is sorted. Staging half of the ranges at a time would do, but it changes the order of every build and how a build resumes, which was too much to risk here. None of these was built.

**Meanwhile** the manual gives the room that is really needed. That is no fix.
