# A file with an unreadable sector is never fetched again

**State:** fixed

**Test:** `FileStoreTest.cacheDoesNotVouchForAFileThatIsWrongOrUnreadableOnTheDisk`, `FileStoreTest.faultThatPassesCostsNoFile`, `ChoresTest`

Found by an independent model-run tester of the operator's tools, with a disk whose sectors fail until written. The node stayed a replica, `status` was clean, and `check` said only "No answer".

**Cause.** The failed read of a mapping is an `InternalError`. Only a returned damage counted, and the callers caught only `SeqshardException`. The error also ended each step of tidying before its clean-up.

**Fix.** A file that cannot be opened or read is damaged. But a damaged file is no longer deleted, since a passing fault would then take the last copy: it looks absent until a fetched copy is renamed over it, and is read again at most every 5 s. `check` names it and goes on with the next range.

**The same mistake elsewhere.** `Loads.repeat` logged failures at debug level and died of an `Error`. It and `Upkeep` now share `Chores`, which survives anything and makes a failure that lasts 10 s a problem in `status`. Both measured waits by the date, so a date that stepped back held up clean-up; they use a steady clock now. That was read, not run.

Five tests expected a damaged file to be gone, and now expect that the store does not hold it.

**Script.** Exit 1 before, 0 after.

**Cost.** Replacing a file needs room for both copies.
