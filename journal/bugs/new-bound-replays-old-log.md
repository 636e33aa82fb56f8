# A log of an unreleased build is replayed under the new bound on attributes

**State:** no bug

**Test:** `ReleasedRulesTest` and `StoredClusterTest`, for what is promised

An independent model-run tester of the fixes ran `f7c822b` to 3.24 million attributes, by two pins and two retags, loaded one more sample, and killed the node. The new build resumed one version earlier. The sample was gone, its files were set aside, and its version's number was given out again. After a clean stop nothing was lost.

**Cause.** The [bounds on attributes](retagged-catalog-cannot-restart.md) were added to the rules of the catalog's format 3, which that build writes too. We took those rules for free to change, since no release has them. It is the mistake of the upgrade from 0.1.0 again: a stored command meant something else when it was replayed.

**Who can meet it.** Only a folder of an earlier, unreleased build of 0.3.0, past those bounds, that was not stopped cleanly. Logs of 0.1.0 and 0.2.0 keep their own rules.

**Why it is no bug.** The promise is that data stored by a release opens whole in every later one. The releases are 0.1.0 and 0.2.0, with catalog formats 1 and 2, and the bounds apply to neither's log. Format 3 is first released with them. `f7c822b` was a step on the way, and format 3's rules changed at several such steps, so a set of rules for these bounds alone would not make those builds' logs safe. Keeping one for each step would be code for programs that nobody was given. From 0.3.0 on, format 3's rules are fixed like the others.

An independent model-run tester who wrote neither the bounds nor this argument checked it against the rule and the code, and agreed.
