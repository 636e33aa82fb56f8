# The upgrade from 0.1.0 never ends with the stated room, if the cohort turns deep

**State:** fixed

**Test:** `MigrationCrashTest.migrationThatFailsGivesUpTheOldSuffixArrayForRoom`, `MigrationCrashTest.migrationWithRoomTurnsACohortDeep`

An independent model-run tester of the operator's tools upgraded 150 related genomes with 1.5 copies of the index free. The migration failed for lack of room 47 times in 200 s, and no query was answered.

**Cause.** [The earlier fix](migration-stuck-with-stated-room.md) took the new index to be as large as the old. A deep cohort gets denser entries and sections for tracks, which made it 2.2 times as large.

**Fix.** If room is short, or a try has failed, the migration makes only the one section that 0.1.0 had. The next load makes the others, as it does for any cohort that turns deep. If that lacks room it fails, and queries go on.

**Cost.** Until that load, repeats are counted about as slowly as in 0.1.0, also if the try failed for another reason than room.

**A test that showed nothing.** The first one only lowered `--deep-at` in the stored backup, and passed without the fix: its three samples have fewer bases than their dictionary. The second test is there to prove that the cohort does turn deep.
