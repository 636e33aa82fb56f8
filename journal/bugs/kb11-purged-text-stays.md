# A purge with nothing to rebuild keeps a withdrawn sample's template

**State:** fixed

**Test:** `PurgeTest.purgeWithNothingToRebuildDropsUploadsTemplatesAndFilesSetAside`

Admitted in the manual, and shown by an independent model-run tester of loads. A load was stopped, the sample that had become its template was taken out of the sheet, and the load resumed. `purge` exited with 0, and two nodes kept that sample's text for a week.

**Cause.** Nodes dropped what was staged when `purged_version` rose, and a purge that rebuilds nothing makes no version.

**Fix.** The catalog counts such purges too, and templates are stamped with the sum, `purgeStamp`. All that guarded a real purge now guards these: a node that was down follows on its return, and a copy in flight is refused.

**Tries.** The first plan was a flag in the sweep that tells each node to drop its templates. A node that is down would have missed it, and one node could copy a template to another that had just been swept. Setting `purged_version` to the present version fails when no version has been made since the last purge.

A test that expected such a purge to keep uploads now expects the opposite.

**Script.** Its first check holds after the fix. It still exits with 1, for its second: [a backup holds removed samples](backup-holds-removed-samples.md).

**Cost.** Every purge makes a running load send its files again.
