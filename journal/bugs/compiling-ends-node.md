# Compiling a query of many windows fills the heap

**State:** fixed
**Test:** `RefusalTest.queryThatWouldFillTheHeapWhileItIsCompiledIsRefused`

**Found by.** The model that fixed `planning-ignores-timeout`, timing huge queries.

**How it showed.** Planning 600 different windows, within the limit of 10,000 words, threw `OutOfMemoryError` on a heap of 1 GiB. It was seen in the planner alone, not on a node.

**Cause.** For each local variable, Janino copies a map of all those in scope. It finds a method too long only afterwards.

**Fix.** `CompilerMemory` works that sum out from the generated text, and takes it from the budget for queries before compiling.

**Result.** The same query gets `TOO_LARGE`. Nine long queries that the old build answers, of up to 300 expressions or 40 windows, are still answered.
