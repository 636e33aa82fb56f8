# Failover within a long listing of a deep cohort

**State:** not reproduced

**Test:** `RepeatMemoryTest.listingGoesOnWithTheSamePartsWhereverItStopped`

Listed as untried by a model's reading of the code (KL6). A listing goes on at another replica by skipping the parts that it has, so two replicas that cut their parts differently would repeat or lose rows.

**What was tried.** Five real nodes held 1,500 related genomes of 400 kb in 19 ranges. A client listed the 1.2 million hits of `ACGTA`, and made a fault after each of its first few 3 MB.

- With `search=scan`, one node was paused and let go, and then another was killed.
- With the default search, three nodes were killed and started again in turn.

Both listings had exactly the rows of one without faults, by a digest of the sorted lines. The gateway was never the victim, since its client's transfer then breaks. We did not record which calls each fault hit.
