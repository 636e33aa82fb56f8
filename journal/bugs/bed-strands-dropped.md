# A BED's strands are dropped in silence

**State:** fixed

**Test:** `MisreadRegionsTest.unclearFileIsRefused`

An independent model-run tester of the clients loaded strands `1` and `-1` with one `0` among them, and a table whose header had `strand` in column 7. Both loaded with no strands, so `'same'` and `'opposite'` found nothing.

**Cause.** Column 6 was refused as strands of another spelling only if every cell was one. The header was checked only up to column 6.

**Fix.** Words for an unknown strand, such as `0` and `NA`, no longer hide the others. A later `strand` is refused unless column 6 has strands already, as in what `bedtools intersect` writes.

**What still loads.** A column of only ones and zeros, which is more likely a count, stays the attribute `column6`.

**A lead of the same tester.** A comment such as `# chrom start end` below a header took its place, so a 1-based table was not refused. A comment no longer outranks a header.

**Strands in column 4 or 5.** Without a header they became names or the attribute `column5`, as an independent model-run tester saw. If the first rows have only strands there and none in column 6, a `+` is now refused. Dashes alone still load, since they also stand for missing values. Five new cases failed before.

**The first fix was too narrow.** An independent model-run tester of the fixes still lost strands written `1.0` and `-1.0`, `pos` and `neg`, or anything under the header `strand`, and a first `-1` after row 200. Every row is now held to the rule, and the header counts.
