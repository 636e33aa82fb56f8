# A cloned node and its source evict each other

**State:** fixed

**Test:** `OwnPastTest.nodeAndItsCloneBothStay`

An independent model-run tester of the operator's tools started a copy of a node's folder under another name. The two took turns in the catalog without end.

**Cause.** A known folder under a new name was taken for a move, and the evicted node joined again in the same way.

**Fix.** A running node that finds its folder's identity under another name draws a new one before it joins again.

**Script.** The finder's runs exited with 1; it was not run again before the fix. After it, one run exited with 0.

**Left.** The source is evicted once, for a few seconds.
