# An unstranded GenomicRanges table loads with every start one base too high

**State:** fixed

**Test:** `MisreadRegionsTest`

An independent model-run tester of the clients found it on real nodes. Written without its header, such a table has rows like `chr1 101 200 100 *`. With one `+` in column 5 it was refused. With stars alone it loaded as BED, and its widths became names.

**Cause.** The rule for strands out of place waited for a `+`, to spare dashes that stand for missing values. We had not thought of the third strand.

**Fix.** A star counts too, unless column 6 has a strand. The refusal now also says that such a table counts from 1, since its advice of `format=bed` alone would have led to the same wrong starts.

Two cases of the test failed before the fix.
