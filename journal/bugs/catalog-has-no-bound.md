# Nothing bounds the catalog's bytes

**State:** fixed

**Test:** `CatalogStateTest.retaggingLongDescriptionsKeepsTheCatalogWithinAQuarterOfTheHeap`, `fullCohortCanBeRetaggedBesideOnePinButNotTwo`, `catalogThatAnEarlierReleaseLetGrowCanOnlyShrink`, `pinsUsersAndRevokedUsersAreBounded`

An independent model-run tester of the operator's tools found it, as the cause of [a catalog that never restarted](large-catalog-never-restarts.md). Each retag of samples with long attributes keeps another whole copy of their records. The stated limits allowed about 490 MB without any pin, on a heap of 1 GiB.

**Cause.** `Retention` counted 30,000 ended records, and not their bytes. Nothing counted the newest version, pins or users.

**Fix.** `Room` has the bounds, which hold under the newest rules only.

- Past 256 MiB of records, the oldest versions that are not pinned end.
- A load or an edit is refused if it makes the records grow past 384 MiB. That is 10,000 samples with the longest description, 170 MB, and a pinned earlier state of each. A removal, a purge, a restore and an edit that shortens always pass, unless a pin keeps the longer record beside the new one.
- There are at most 100,000 pins and as many users. Of revoked users the last 100,000 are remembered.

**Tries.** One bound of 256 MiB would have refused to retag 9,000 such samples beside a pin. Weighing records by their heap would have refused cohorts with many short attributes, which work today.

**Script.** Three real nodes took 9,000 samples of 16,000 characters, a pin and a retag of all, and refused the second such round at 399 MB. They then restarted after a kill in 50 s, filled an emptied node, and took changes after an unpin. Release 0.2.0 itself died at 330 MB; its folder then started, and the next change took it to 266 MB.

**Cost.** With so large a catalog, fewer than the newest 10 versions may be retained. Loads that are built together are refused together.

**Left.** The bound is on stored bytes. A thousand short attributes take several times their bytes in the heap, so a large cohort of such samples needs a larger heap. Letters outside ASCII take two to four bytes each. The budgets [shrink by the catalog's weight](builds-are-in-no-budget.md#the-catalog-changes-and-exports).
