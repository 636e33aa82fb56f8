# Retags keep an `amend` that only adds a track from committing

**State:** fixed

**Test:** `ChangeOrderTest.newTrackCommitsItsFirstBuildThoughItsSampleIsEditedMeanwhile`, `ChangeOrderTest.lateChangeYieldsToTheEditsThatItWouldUndo`, `ChangeOrderTest.newAttributeUndoesNoEditThatComesJustBeforeItsCommit`

An independent model-run tester of the core found it on real nodes, with no fault. One `amend` added a track to 150 samples while each was retagged once. Every retag threw a build away, and after some 75 s and 20 builds the command exited with 4. Of 60 amends that each added a track of their own to one sample, 31 failed alike.

**Cause.** A change is refused as late if it might undo a later one. Every change that altered a sample left the same mark, so a new track counted as undoing a retag.

**Fix.** An edit never takes a track or an attribute away, so it now leaves a lighter mark, and one of the tags alone a lighter one still. A new track or attribute passes both, and a replaced one passes the second. A load, a replacement or a removal says what the sample does not have, and leaves the full mark as before. The new effects have new numbers, so a stored command keeps its marks.

`since=VERSION` promises more than that nothing is undone, so with it any edit still refuses the change. `ChangeOrderTest.versionGuardsANewTrackAgainstAnyEdit` holds that.

**A hole in the first try.** All tests passed, but the full mark had done a second job. A commit is worked out against one state and applied to a later one. An edit in between that set the same attribute would have been overwritten, since the effect was still "adds". We saw that by reading, and the third test then failed. Such a commit is now refused and worked out again, without a new build.

**Left as it is.** A change that sets tags, or overwrites a track or attribute, still yields to later edits that might clash with it, whichever key they touched.

**Checked.** An independent model-run tester made 364 versions with ten writers, and nothing was undone or lost. Beside two nodes of the build before this fix, an acknowledged edit was lost, since those do not know the new effects and both builds speak protocol 3. No release speaks that protocol without them, so its number was not raised again.

The first two tests failed before the fix.
