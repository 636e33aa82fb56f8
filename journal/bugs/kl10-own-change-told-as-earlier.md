# The only try of a change is told that nothing was changed

**State:** fixed

**Test:** `ChangeOrderTest.changeThatASilentBuilderMadeIsToldAsMade`

Seen once by a model-run tester's history checker, while one of four nodes had a dead disk: 200 with `changed: false`, and the version that the call had itself made.

**Cause.** The test gets the same reply from the old code: the node gives up on a silent builder, the builder commits, and the node's next look finds nothing left to do. That the recorded case went this way is a guess.

**Fix.** The node looks for the change's own outcome first; see [change-made-twice](change-made-twice.md).
