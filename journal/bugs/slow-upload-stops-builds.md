# A slow upload of a draft assembly stops another load's build

**State:** fixed

**Test:** `BulkMemoryTest.uploadThatLeadsAndWaitsForItsClientHoldsUpNoBuild`, `uploadThatLeadsAndKeepsGrowingHoldsUpNoBuild`, `largeUploadThatLeadsHoldsUpNoBuild`, `slowUploadThatHoldsWhatABuildNeedsIsRefused`, `slowUploadHoldsUpNoBuildBesideALargeCatalog`

An independent model-run tester of the fixes found it; it came with [the budget for loads](builds-are-in-no-budget.md). Beside a trickle of 40,000 contigs, a build of dense tracks stood for as long as the upload lasted.

**Cause.** An upload of many contigs takes the one place that may pass the shared limit, and kept it until its client was done. The build's tasks filled the shared part and then waited for that place. The argument that some task always ends had taken for granted that the leader runs.

**A first fix, too narrow.** A leader that held under half the shared part and had not grown for 5 s lost its place. A second tester's upload of 2,000 contigs a second was never idle, and one that held over 192 MiB was never small. Beside either, the build still stood for 75 s.

**Fix.** Growth no longer counts. A small leader loses its place 5 s after it first led, and a large upload loses it to a build after 30 s. If the build cannot fit beside what uploads hold, they get 429 at their next read. The two builds then took 28 and 27 s.

**Why not more.** Two large tasks that displace each other could undo each other in turn. So a large upload yields only to a build, and a large build to nobody. Displacing also [let a second genome of many contigs in](displaced-uploads-end-a-node.md).

**Cost.** An upload may have to be sent again if it lasts over 30 s beside a build that needs most of the heap.
