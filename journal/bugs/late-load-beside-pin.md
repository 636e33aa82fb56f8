# A late load brings back a removed sample, if a pin shows an older one of its name

**State:** fixed

**Test:** `ChangeOrderTest.lateLoadIsRefusedThoughAPinShowsAnOlderSampleOfItsName`

Found by an independent model-run tester of loads. With a pin on the first sample of a name, a second was loaded, removed and forgotten. A request from before that then brought it back.

**Cause.** Lateness was judged by the retained records. The pin kept the first record, so the second left no trace.

**Fix.** The catalog keeps each name's last change whatever is retained; see [change-made-twice](change-made-twice.md). A name without a mark counts as changed when the newest dropped mark was.

**Script.** Exit 1 before, 0 after.
