# A purge keeps a half-sent snapshot of the catalog

**State:** fixed

**Test:** `PurgedRecordsTest.purgeLeavesNoNameTagOrAttributeOnAnyVoterEvenOneThatWasDown`

An independent model-run tester of the operator's tools paused a voter while its leader sent it a catalog of 7 MB. After a later purge, and a `purge --verify` that exited with 0, the purged sample's record was still on that voter's disk.

**Cause.** Ratis stages each transfer in a folder of its own, and never deletes one that broke off. Our search for records stopped one level above those, and a comment even said why.

**Fix.** Any such part counts as holding records. A purge makes the voter take a snapshot, and it then deletes the parts that are no later than that. The test now plants one, and failed before.

**Not chosen.** Deleting every part at once could take a snapshot from under Ratis as it moves it into place, or keep a large one from ever arriving.
