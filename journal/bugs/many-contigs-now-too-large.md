# A million contigs with long names are refused

**State:** fixed

**Test:** `GenomeStagerTest.namesOfContigsAreHeldOnce`

An independent model-run tester of the fixes found it, with 73 MB of headers that each had a Greek letter. That is within the limits, and loaded before [uploads were charged](builds-are-in-no-budget.md).

**Cause.** The charge was true: while it wrote the genome, an upload read all names back from its own table, and so held them once more.

**Fix.** The bins are given the names that are held already. The test failed before.

**Left.** By the sum, a million names that fill the 128 MiB of headers, and each have a letter outside Latin-1 and a description, still pass the 704 MiB. That was not run.
