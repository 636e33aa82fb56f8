# A listing of long values in the format `table` ends a node

**State:** fixed

**Test:** `OutputFormatTest.tableKeepsNeitherLongRowsNorWholeLines`

Found while following a lead, that `/v1/convert` with this format may use three times its charge. That ended no idle node. But two listings of a thousand `sequence_at` values of 900 kb did, which as `tsv` [came whole](sequence-listing-ends-node.md). It is the default format on a terminal.

**Cause.** The writer kept the first thousand rows to measure the columns, however long they were. It also made each line whole, with its escapes, and copied it several times. No budget knew of either.

**Fix.** It measures at most 1 MiB of rows, and writes a line in pieces. Both listings then came whole.

**Cost.** Where rows take over 1 KiB each, fewer of them set the widths.
