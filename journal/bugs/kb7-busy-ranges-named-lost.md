# Replicas that are only busy give `RANGES_UNAVAILABLE`

**State:** fixed

**Test:** `ScatterPressureTest.rangeThatIsOnlyBusyIsNotNamedBesideOneThatIsRefused`, `rangeThatIsOnlyBusyIsNotNamedBesideOneThatIsLost`

Listed in the manual, and seen once by an independent model-run tester in a set-up that is lost. The manual blamed replicas that answer no ping for 5 s. Reading found a much shorter way, and the tests show it.

**Cause.** Once one range was given up, the error named every range whose replicas were suspect at that moment, and suspicion takes only a ping that is 20 ms late. A range is also given up after 1 s of answers that say "overloaded". So an overloaded shard, beside one late ping elsewhere, gave `RANGES_UNAVAILABLE` for a range that was within reach, where 429 was due.

**Fix.** The other ranges that are in doubt get their 5 s too. Only those that stay out of reach are named, and if there are none the error is the refusal.

The tests were seen to fail with the fix switched off. It was not reproduced on real nodes.

**Cost.** With one range refused and another silent, the error comes after 5 s and not 1.

**Left.** A replica that answers nothing for 5 s is taken for lost. No message tells it from a paused one, and the error is promised after that time. Without a quorum a query has at most 3 s for its roll call, so that error still names the ranges that seem lost so far.
