# A change that does not fit the disks is built again and again, and keeps them full

**State:** fixed

**Test:** `TriesTest`, `FullDisksTest`, `LoaderTest.loadThatDoesNotFitTheDisksIsNotRepeatedAndGivesUpItsUploads`

An independent model-run tester saw a load that was too large built some 40 times in 400 s. On three disks of 50 MB, a smaller one failed after 84 s. The disks stayed full, and a load of 100 kB then had no answer in 40 s.

**Causes.**

- A full disk was a fault that may pass. A node tried ten times, another node ten more, and the client repeated all of that at least four times.
- A deleted file keeps its room while it is mapped, and mappings were only ended after 256 MB of deletions.
- The load's uploads stayed for another try.
- A restore that filled the disk of its own node said only that the node had failed unexpectedly.

**Fix.** Loads, purges, restores and migrations share one rule: four tries that meet a full disk, then a refusal with `full_disk` that nobody repeats. Changes that shared the build are then built one by one. `load` discards its uploads. A node with under 256 MB free ends the mappings of deleted files every 10 s.

The load above is now refused after 60 s, and its room is back some 10 s later. The tests were seen to fail with these rules taken out.

**Ways not taken.** Refusing at the first full disk would refuse a small load that follows a large one, whose files take half a minute to go; hence the 50 s of pauses. `TOO_LARGE` would have stopped the repeats too, but released clients know this failure as `UNAVAILABLE`.

**Cost.** Other changes can wait behind those pauses. After the disks are enlarged, the files must be sent again.

**Left.** A full disk is known by the system's English words for it. The load's template stays on the nodes, as after any load.
