# `versions --unpin P --days 365` ends a version that the new rule retains

**State:** fixed

**Test:** `CatalogStateTest.ruleThatIsWidenedWithAnUnpinRetainsTheVersion`

An independent model-run tester of the core swapped a pin for a wider rule in one command. It exited with 0, and the version had ended for good.

**Cause.** The command's parts ran in the order pin, unpin, rule, and an unpin ends at once what the rule of that moment does not keep. When the parts [became one catalog command](small-operator-commands.md), their order was carried over without a thought.

**Fix.** The rule is set before the unpin. No step then ends a version that the whole change would keep, whether the rule grows or shrinks. No release has this command in its log, so no old rule is kept for it.
