# Slow uploads of draft assemblies end a node

**State:** fixed

**Test:** `BulkMemoryTest.uploadThatLosesTheLeadLetsNoSecondOneOfManyContigsIn`

An independent model-run tester of the fixes found it; it came with [the fix for slow uploads](slow-upload-stops-builds.md). Seven clients each sent 990,000 contigs and then a line a second, beside dense builds. Each build let one more upload in, and with three the node ended.

**Cause.** Only the lead kept genomes of many contigs one at a time, and a build could now take it away. The charges should then have held them back, but the reader's table of names was not charged.

**Fix.** Such a genome has a place of its own, which it keeps when it loses the lead. The table is charged until the file has been read. The tester's script then held, and all seven uploads ended well.

**A wrong turn.** At first an upload that had the place could not take the lead from anybody. An export that started again would have held the lead and waited for the place, for ever. Now whoever waits for the lead may take it.

**Left.** No test covers the table's charge by itself.
