# A restore fails if one node takes no files

**State:** fixed

**Test:** `CopiesTest.restoreGoesRoundANodeThatCannotWrite`

Read in the code by a model-run reviewer, and shown only by the unit test. A restore placed each range once and needed all its needed replicas to take the files, where a load finds stand-ins. Now a range that gets too few copies goes to further nodes, one at a time, and a node that has gone down or is draining is passed over.

**Left.** [Some node](restore-through-a-full-node.md) must have room for one range beside its share, since the stream passes through it.
