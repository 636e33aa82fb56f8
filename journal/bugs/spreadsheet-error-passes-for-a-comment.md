# A row whose contig is a spreadsheet's error is dropped as a comment

**State:** fixed

**Test:** `MisreadRegionsTest.rowWhoseContigIsASpreadsheetsErrorIsNoComment`

A model that fixed the BED reader found it, by saving sample files again as spreadsheets do. A row with `#N/A` for its contig, as a failed look-up leaves it, was left out in silence.

**Cause.** Every line that starts with `#` was a comment.

**Fix.** A line whose first cell is one of a spreadsheet's English error values is a row. It is refused like any other unknown contig, or counted under `absent=skip`. All five cases of the test failed before.

**Not chosen.** Refusing every comment that has positions would refuse rows that were commented out on purpose.
