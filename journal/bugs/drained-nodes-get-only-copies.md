# Nodes that `drain` has called empty get the only copies of a load

**State:** fixed

**Test:** `CopiesTest.nodesThatAreDrainedDuringABuildGetNoRanges`, `CopiesTest.catalogRefusesTheDrainThatLeavesTooFewNodes`

Found by an independent model-run tester of the operator's tools. Two of four nodes were drained during a first load, and both commands said that they could be stopped. The load then committed 4 of 17 ranges to those two alone.

**Cause.** A build places new ranges once, at its start. Neither it nor the catalog looked at drains again.

**Fix.** One rule, checked in `CatalogState.apply` for every command but a join: a node that is draining and has no range gets none. That covers loads, new sections, purges, restores, splits and repairs alike. `Crew` counts the same way, so a build gives such a node's ranges to stand-ins and is not refused. A draining node that still has ranges counts as before, or a drain would stop loads; `drain` has not called it empty.

**The same mistake elsewhere.** The route counted the nodes that stay outside the catalog, so two drains at once both passed. `Membership.drain` counts now.

**Tries.** Refusing every draining node as a new holder needs exceptions for purges and splits, which make new ranges on the old replicas. Leaving drained nodes out of `Crew` would have made `Making` send a recalled task to one for ever; that was seen by reading, before any run. A first test drained one node and killed another, of three, and failed rightly: no node was left for a second copy.

**Script.** Exit 1 before, 0 after.

**Left.** A restore during which a chosen node is drained is refused at its end, and must be run again. A drained node that restarts within the half minute before its clean-up is a replica again for a moment.
