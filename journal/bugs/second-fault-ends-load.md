# A load gives up at its second lost connection

**State:** fixed

**Test:** `RetriesTest.timeThatATrySpentAtWorkDoesNotUseUpThePatience`

Found by an independent model-run tester of loads. Two lost connections, 65 s apart, ended a load at its commit or its upload.

**Cause.** The minute of patience ran from the first failure, also while a later try was at work.

**Fix.** One try uses at most a quarter of the patience. A try that is lost after more than the whole of it starts the count afresh, up to ten times.

The first version gave that fresh start to a node's own refusal too. A build that fails after an hour for lack of room would then have run 15 times. It now runs five times, where it ran twice before.

**Script.** Exit 1 before, 0 after. The test needs a clock that the old code lacked, so it was not run against that.
