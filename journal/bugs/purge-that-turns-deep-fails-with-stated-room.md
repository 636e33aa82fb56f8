# A purge that makes the cohort deep fails with the room that the manual asks for

**State:** fixed

**Test:** `PurgeTest.purgeThatSavesRoomLeavesItToTheNextLoadToTurnDeep`

An independent model-run tester of [the fix of a purge's room](purge-fails-with-stated-room.md) found it. Without the one unrelated sample the cohort counted as deep, and its index grew from 66 to 139 MiB.

**Cause.** A rebuild chooses its sections anew. The migration kept to the plainest when room was short, and the purge did not.

**Fix.** A purge that is short of room does not turn a cohort deep; the next load does. One that is deep already keeps its sections. The test failed before.
