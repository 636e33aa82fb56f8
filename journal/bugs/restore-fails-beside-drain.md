# A restore fails if a node is drained or restarted while it runs

**State:** fixed

**Test:** `CopiesTest.restoreOutlastsAFaultOfAHolder`

Found by an independent model-run tester of the fixes. The whole backup was sent, and `restore` then ended with `CONFLICT`. The test also showed that a restore was acknowledged while one of a range's two holders was dead.

**Cause.** A range's holders were fixed when its files arrived, which may be hours before the commit. The catalog rightly refused drained nodes and earlier runs of a node, and nothing tried again.

**Fix.** Before each try at the commit, a range that has too few sound holders is fetched back from those that it had, and spread again. A refusal by the catalog counts as passing, so the node and then the client try again.

**Not chosen.** Only making the refusal a passing one is one line, but sends the whole backup again for each restart.

**Left.** If the node that takes the restore is lost, or every holder of a range, the command sends the backup again.
