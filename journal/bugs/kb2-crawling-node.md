# One slow node fails queries that a dead one would not

**State:** fixed

**Test:** `ScatterPressureTest.callThatCrawlsIsAskedOfAnotherReplicaAndThenCancelled`, `nodeThatCrawlsGetsItsShareOfLongSteps`, `listingLeavesANodeThatAnswersPingsButSendsNothing`, `EffortTest.timeOffTheCoreDuringALookCountsAsSlowness`

Known from the run on 400 machines, and shown on three nodes by an independent model-run tester of faults. With one node at a sixth of its speed, counts on the others passed their timeout. With that node dead, none did.

**Cause.** The node kept reporting progress, so it was not suspect. A long call was never asked twice in a step of three calls or fewer, and long steps were shared equally.

**Fix.** A shard measures how many times their CPU time its calls take while it is their turn, and says so with each report. Waiting for a turn is left out, so a busy node does not pass for a slow one. Gateways share long steps by that figure. A count that has run for 1 s on a node 2.5 times as slow as another replica is asked there too. Any call that has sent nothing for 5 s is asked again within the budget, a listing's too, which covers a node that answers pings while its disk hangs.

**Tries that failed.** The first form passed its simulated tests, and still let 1 of 47 counts time out. We blamed the hedge budget, and made leaving a slow node free, as it is for a suspect one: the others get no more work than its death would give them. The script then passed once, at 9.7 s, but three of five further runs failed.

A log of each call showed that the rule had never fired. The node at a sixth of its speed reported 1.5. Time was measured from the end of one look at the CPU clock to the start of the next, and a thread seems mostly to lose its core in that very system call. With no gap it reports 6.3.

**Script.** Exit 1 before, with 10 of 23 timed out. Exit 0 after, with 52 counts of at most 4.4 s. Three runs of a copy that logs each call held too, at 5.7 to 8.1 s. With the node dead the longest took 5.1 s. The machine was crowded throughout. The tests were seen to fail with the fix switched off.

**Cost.** Some work on a slow node is done twice. Reports carry one more number.

**Left.** It was not tried on separate machines. A node is known to be slow only from calls of over 64 ms of CPU; lighter ones avoid it by their delay, as before.
