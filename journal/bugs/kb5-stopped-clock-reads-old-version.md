# A node that wakes from sleep answers from the previous version

**State:** partly fixed

**Test:** `RawTimeTest.sleepCountsAndSlewingDoesNot`; what is left, `StoppedClockTest.readerWhoseClocksAllStoppedDoesNotReadAnEndedEpoch`

The manual admitted it. An independent model-run tester of durability stopped a node with its monotonic clocks, as a sleep does, and loaded a sample meanwhile.

**Cause.** Leases ran on `CLOCK_MONOTONIC_RAW`, which on Linux stops in a sleep.

**Fix.** `RawTime` adds the time asleep, which is `CLOCK_BOOTTIME` less `CLOCK_MONOTONIC`. Those two are slewed alike, so no slewing comes in. Voters use the same clock.

**Script.** Before, 40 of 40 answers lacked the sample. After, 0 of 40.

**Cost.** Two more readings of a clock for each hold; not measured.

**Left.** If every clock stops, the node's memory and clocks after the stop are those of a run without one, in which it must answer from its lease. So no lease can be safe. Only a round to a majority for every query is, which would put all queries' load on five voters; that was not built. Jumps of the date are not used: a voter that took one for time passed would break its forecasts.

An independent model-run tester checked the argument. It holds for leases, but overstates the other way's cost: queries could share rounds, batched at nodes and relays, at the price of a round trip each.

A later tester stressed that this is impossible only for leases. Asking a majority for each batch of queries would close it. That was not built.
