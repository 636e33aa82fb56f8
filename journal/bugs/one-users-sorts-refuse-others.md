# One user's sorts get other users' counts refused

**State:** fixed

**Test:** `MemoryBudgetTest.oneUsersQueriesLeaveRoomForAnothers`, `leasesOfOneQueryShareOneLimit`, `smallSortIsNotRefusedBesideLargeOnes`, `GroupTotalsTest.groupsThatAreSummedLeaveRoomToSortThem`

Found by a model's reading of the code, and then shown on three nodes. Beside two unread sorts of one user, another's count of 44,448 groups got 429.

**Cause.** The gateway's budget knew holders, but neither queries nor users. For the same reason a query had its limit once for its operators, and again for each scan's groups and each far join. A lone query that passed the whole budget so was told to try again.

**Fix.** All leases that a query opens are one `Claim`, which names its user. A user may hold five times what is left free, as a switch shares its buffer among its ports (Choudhury and Hahne's dynamic thresholds). With the default heap one user leaves 64 MiB, and a second leaves 11. A query that alone passes a user's 320 MiB gets `TOO_LARGE`.

**The same mistake elsewhere.** A sort of any size was refused once the budget was full, so a small census with `ORDER BY` could be. It now has the 256 KiB that are never refused.

**Not chosen.** One limit of 256 MiB for the whole claim would refuse sorts within the stated limit, for the sake of their rows on the way.

**A try that failed.** The first form lowered a stated limit: `count(DISTINCT name)` took 780,000 names, where 0.2.0 took 930,000. It had reached the manual's 900,000 only by having two accounts. A scan's groups now give back their hash tables once they are summed, and the factor went from four to five.

**Script.** The count got 429 before, and its answer after. The tests were seen to fail with the fix switched off.

**Cost.** One user's queries have 320 MiB together, where they had 384. Each query binds one scoped value, and a lease of over 64 KiB takes a lock where it made an atomic update.
