# `check` and `status` accept a missing third copy

**State:** fixed

**Test:** `ThirdCopyTest`

From five nodes on a range should have three copies, but one with two passed for whole. So a restart of one node after another could go on too early.

**Cause.** Both compared the replicas with what a commit needs, and not with what repairs aim for.

**Fix.** They take the number from the same place as repairs do.

**Cost.** A cluster that has just grown to five nodes, or from one to two, is not whole until its copies are made.
