# A batch with dense tracks ends two of three nodes

**State:** fixed

**Test:** `DenseTrackTest.marksAreMadeForAboutAMillionRegionsAtATime`

Found by an independent model-run tester of the index. 1,024 genomes of 27 kb, each with a region for every base and strand, ended two nodes with `OutOfMemoryError`: the task went from one to the next.

**Cause.** `MarksBuilder` takes a family's samples in runs, bounded by bins and bases but not by regions. One run held 83 million regions, at 8 bytes each.

**Fix.** A run also ends at 1,048,576 regions, counted from the lists' sizes, which need no decoding. The bound is a constant and not the free memory, so every builder makes the same file. Purges and migrations use the same code.

**Tries.** The first test gave all samples one track, and found no block to look at: samples that are all alike have only the usual marks.

**Script.** Exit 1 before, 0 after. Another model-run tester met the same in the migration of such a cluster from 0.1.0; that script exits with 0 after the fix too.

Two other shapes loaded on one node with the default heap: 300 samples of 100 tracks, and 25 million named regions piled 14 to a base, in six tasks at once.

**Cost.** One more pass over each family's list headers, not measured.

**Left.** A run is at least one sample, so it can hold all of one sample's regions in a family.
