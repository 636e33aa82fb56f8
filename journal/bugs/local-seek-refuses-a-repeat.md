# A deep cohort refuses the census of a repeat with 10 million hits a sample

**State:** fixed

**Test:** `RepeatMemoryTest.localSeekOfManyRangesNeedsTheMemoryOfOne`

Found by an independent model-run tester of the index. One census on an idle cluster got `TOO_LARGE`, where `search=scan` answered.

**Cause.** `WorkMemory` could take but not give back. Each range's candidates were dropped after their pass, and stayed charged until the call ended.

**Fix.** `WorkMemory.passing` gives back what a step took. Local seeks use it for each range and each pass.

**The same mistake elsewhere.** A scan of regions kept paying for each range's unpacked lists. A seek in the suffix ranges could gather four times the candidates that its gateway would take; it now stops at that limit.

Giving back was not enough. A call shares its ranges among all free cores, and their candidates together could pass the budget, so a lone census would get 429 on a large machine. A call that is refused while it has several threads starts again with one.

**Script.** Exit 1 before, 0 after. The test was seen to fail with either part switched off.
