# A log of an unreleased build is replayed under the new bound on attributes

**State:** open

**Test:** none yet

An independent model-run tester of the fixes ran `f7c822b` to 3.24 million attributes, by two pins and two retags, loaded one more sample, and killed the node. The new build resumed one version earlier. The sample was gone, its files were set aside, and its version's number was given out again. After a clean stop nothing was lost.

**Cause.** The [bounds on attributes](retagged-catalog-cannot-restart.md) were added to the rules of the catalog's format 3, which that build writes too. We took those rules for free to change, since no release has them. It is the mistake of the upgrade from 0.1.0 again: a stored command meant something else when it was replayed.

**Who can meet it.** Only a folder of an earlier, unreleased build of 0.3.0, past those bounds, that was not stopped cleanly. Logs of 0.1.0 and 0.2.0 keep their own rules.

No fix was tried. The bounds would need a set of rules of their own.
