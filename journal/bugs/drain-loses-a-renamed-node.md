# `drain` calls a node empty that has only changed its name

**State:** fixed

**Test:** `DrainTest.drainFollowsAFolderToItsNewName`

Suspected by a model-run tester, and shown on four real nodes. A node was killed during its drain, and its folder started on another port. `drain` exited with 0 and "is empty and can be stopped", while the node had all 12 of its ranges under the new name, and was no longer draining.

**Cause.** A move drops the old name's record, with its flag. A name that is no longer listed was taken for a node that has left.

**Fix.** The new record keeps the flag, and notes the names under which the folder was draining. A question about one of those is answered for the node as it is named now.

A new `drain` of an old name is refused with exit code 2, as before. It might be meant for a machine that is thought to be lost.
