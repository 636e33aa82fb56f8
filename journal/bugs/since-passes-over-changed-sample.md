# A change with `since` is made although one of its samples has changed

**State:** fixed

**Test:** `ChangeOrderTest.versionGuardsTheSamplesThatAChangeLeavesAsTheyAre`, `versionGuardsThemUntilTheCommit`

An independent model-run tester of the core found it, with no fault. Two programs each saw a normal sample free, and each sent one change that tagged it `paired` and named it in its own tumour. Both got 200. 0.2.0 refuses the second.

**Cause.** Our fix of [loads-sharing-a-stored-sample-fail](loads-sharing-a-stored-sample-fail.md) judged only the samples that a change alters. That suits the command line, which reads nothing first. But a program's change may rest on a sample to which its rival wrote the same value. We had narrowed the manual's sentence to match, and had not seen that this weakened a released promise.

**Fix.** The version of `since` travels in the ticket, and each look at the change refuses it if it would alter something while any other of its samples was altered after that version. The catalog already makes a change look again if such a sample is altered just before the commit. A change that finds nothing to do still gets 200, so a repeat is safe. Both tests failed before.

**A wrong guess.** Putting all names back into the first check looked enough. Two programs that send at once both pass that check.

**As it stays.** `since_index` alone guards only what a change would alter. It is new for this call, the command line depends on that, and the manual says to give `since` beside it.
