# A repeated `remove` names a version that has the sample

**State:** fixed

**Test:** `ChangeOrderTest.repeatedRemovalNamesItsVersionThoughAPinShowsAnOlderRecord`

An independent model-run tester of the core found it; 0.2.0 has it too. A sample was pinned, retagged and removed. Once the retagged version had ended, `remove` again said "It was so already" of that version.

**Cause.** The version was the end of the last record still retained, which was the pinned one.

**Fix.** It is taken from the marks on names, which outlast retention. If the mark is forgotten, the version named is a later one that lacks the sample too. The test failed before. The other changes that find nothing to do read a live record, which is never dropped.
