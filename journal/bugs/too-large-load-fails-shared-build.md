# A load that is too large gets the others in its build refused

**State:** fixed

**Test:** `ChangesTest.changeThatIsTooLargeForTheCatalogIsRefusedAlone`

Found by reading, as a lead from the catalog's new bound of 384 MiB. It was shown on three nodes in one process, with the catalog's refusal injected, and not with a full catalog.

**Cause.** Up to ten changes share a build and an entry. A `TOO_LARGE` from either named no change, so it went to all of them. Too much distinct text in a family, or too much heap for a task, took the same path.

**Fix.** After `TOO_LARGE`, the later half of the changes goes back to wait for another turn, and the rest is tried again. Only a change that fails by itself is refused.

**Cost.** Some builds are made again, up to three for each turn, which leaves seven of its ten tries for faults. The changes that go back may be built in another order than they came in.
