# A purge that makes the cohort deep fails with the room that the manual asks for

**State:** fixed

**Test:** `PurgeTest.purgeThatSavesRoomLeavesItToTheNextLoadToTurnDeep`, `purgeThatSavesRoomLeavesNewSectionsOfTracksToTheNextLoad`

An independent model-run tester of [the fix of a purge's room](purge-fails-with-stated-room.md) found it. Without the one unrelated sample the cohort counted as deep, and its index grew from 66 to 139 MiB.

**Cause.** A rebuild chooses its sections anew. The migration kept to the plainest when room was short, and the purge did not.

**Fix.** A purge that is short of room does not turn a cohort deep; the next load does. Nor does it give sections to a track that had none. The first fix missed that, and a second tester saw a deep index grow from 149 to 178 MiB when the genes fell under 60% of the text. Both tests failed before.
