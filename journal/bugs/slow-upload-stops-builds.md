# A slow upload of a draft assembly stops another load's build

**State:** fixed

**Test:** `BulkMemoryTest.uploadThatLeadsAndWaitsForItsClientHoldsUpNoBuild`

An independent model-run tester of the fixes found it; it came with [the budget for loads](builds-are-in-no-budget.md). Beside a trickle of 40,000 contigs, a build of dense tracks stood for as long as the upload lasted.

**Cause.** An upload of many contigs takes the one place that may pass the shared limit, and kept it until its client was done. The build's tasks filled the shared part and then waited for that place. The argument that some task always ends had taken for granted that the leader runs.

**Fix.** A leader that holds under half the shared part and has not grown for 5 s loses its place to a task that needs room. The test failed before.

**Why so narrow.** Displacing a large leader could make two large tasks undo each other in turn. And a second upload of many contigs still queues, since it has no need of room yet.

**Left.** A slow upload that really holds over 192 MiB still holds up a build that needs more than the shared part.
