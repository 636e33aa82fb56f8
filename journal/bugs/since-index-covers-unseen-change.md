# `since_index` covers a change that its client cannot see yet

**State:** fixed

**Test:** `ChangeOnceTest.indexCoversNoChangeThatItsReaderCouldNotSee`

An independent model-run tester of the core ran two programs that each read a sample's tags and added one, in the way that the manual called best. With no fault, up to 11 of 24 acknowledged tags were lost.

**Cause.** `GET /v1/versions` listed the versions that queries show, beside the index of the newest commit. A commit shows one lease delay later. In that time a reader got an index that covered a rival's change, and data that did not. The mismatch is in 0.2.0 too, but there the index guarded no change to samples.

**Fix.** `index` is that of the state that is shown.

**Why there are now two.** With only that, the command line would start every change up to 4 s in the past. A purge is late after any lost tag, so steady retags would [starve it again](retags-starve-purge.md). Commands read nothing before they change it, so they take `newest_index`. Making the reply wait until the newest commit shows has the same flaw.
