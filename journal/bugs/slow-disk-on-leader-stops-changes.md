# A slow disk on the leader holds up every change

**State:** fixed

**Test:** `SlowLeaderTest`

An independent model-run tester of durability made each sync of the leader take 3 s, just under what counts as a stall. Loads through the sound nodes got no reply in 100 s.

**Cause.** Ratis commits nothing that the leader has not synced, and only a stall ended its term.

**Fix.** The leader compares its own log with its followers'. Once a majority without it has waited 3 s in all for its syncs, it hands over. A lower threshold on the disk's probe was considered, but only moves the gap, and would fire where all disks are slow.

**Script.** Before, loads took 25, 100 and 100 s, and it exited with 1. After, the slowest took 14 s and most 1 or 2 s.

**Left.** The test covers the rule; the hand-over is covered by the script and by the test of [an unreachable leader](unreachable-leader-stops-changes.md). The slow node can win a later election, and then hands over again.
