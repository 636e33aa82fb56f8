# A test of late changes fails for one port in 138

**State:** fixed

**Test:** `ApiTest.adminsCallThatIsReadLateUndoesNothingNewer`, `LateChangesTest`

The project's CI found it, after the test had passed in every earlier run. A change to an unrelated user was refused with "Another change came first".

**Cause.** The test was wrong. `LateChanges` hashes its subjects into 256 slots, and a clash costs a retry, which the command makes by itself. The test changed a node, and then required that a user's late call passes without a retry. The node's name has a drawn port, and 87 of the 12,000 ports give it that user's slot. We had guessed one in 256, but names that differ only in their digits do not spread evenly.

**Fix.** The user's call now comes before the node's change, and after the others, whose slots are fixed. `LateChangesTest` requires what that order leaves out, with fixed names: a node's change refuses no call about a user.

**Not chosen.** The slots are part of the released catalog's rules, so they stay.

An independent model-run tester read the change and found it as strict, though the case of a node and a user is now checked below HTTP.
