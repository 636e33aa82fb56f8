# An empty `SEQSHARD_CA` fails the command line, and the R recipe prints no keys

**State:** fixed

**Test:** in `e2e/clients.test.js`, "an empty SEQSHARD_CA counts as none, and certificates are still checked" and "prints attributes with their keys"

An independent model-run tester of the clients noted both as leads. They are what [the fix of the recipes](recipes-change-values.md) had passed over.

**Cause.** The command line took the empty text for the present folder, and said "Is a directory". Run as a script, the R recipe pasted a list's values without their names; the data frame itself was right.

**Fix.** Empty counts as unset, as in the recipes, and the script prints `key=value`. The test of R failed before. The other at first asked only for the word "certificate", which the old message has too; it now asks for a message that the old build does not give.
