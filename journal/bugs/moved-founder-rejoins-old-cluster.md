# A former founder ignores `--join`, and goes back to the cluster that it was drained from

**State:** fixed

**Test:** `NodeCommandTest.emptyNodeThatIsToldWhomToJoinDoesNotAskTheVotersOfItsMark`

An independent model-run tester of the fixes found it, before any release. Two clusters shared one `--secret-file`. The founder of the first was drained, erased, and started at the same address with `--join` of the second. It became ready as a member of the first. 0.2.0 joins the second.

**Cause.** Our fix for [a rolled-back founder](rolled-back-founder.md) leaves a mark beside the secret, whose voters count as seeds at every later start. We had asked only whether more seeds could make a start less safe, and not whether they could be another cluster's.

**Fix.** A node with no catalog, without `--create`, and with a `--join` of another node can neither found a cluster nor serve an old one. It now empties the mark's list. The mark itself stays, so a leftover `--create` still waits, and the list fills with the voters of the cluster that it joins.

**Not chosen.** Passing over the list for one start would bring it back at the next, if the first had made the catalog's folder without joining. Passing over it whenever `--join` names another node would let a rolled-back founder serve if that name were another spelling of its own.

The tester also saw that the log named only one of two marks to delete. It now names each.

The test failed before the fix.
