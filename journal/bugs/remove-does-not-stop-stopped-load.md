# `remove` of a new sample does not stop the stopped load that brings it

**State:** fixed

**Test:** `ChangeOrderTest.loadThatIsStillBuildingYieldsToARemovalThatWasRefusedForItsName`

Found by an independent model-run tester of the fixes. A load of the wrong samples was stopped during its build. `remove` of one of them said that there was no such sample, and seconds later there was.

**Cause.** A name that no retained version has is taken for a typing error and refused, and a refused change marked no names.

**Fix.** Before that refusal is told, the catalog notes that the absent samples were asked to be absent. A load of one that is under way is then late. The removal still fails, and changes no data.

**Not chosen.** Letting such a removal succeed would hide typing errors.

**Cost.** The refusal takes one lease delay. A load of that name whose client still waits starts again.
