# `--format bed` leaves out a selected locus

**State:** fixed

**Test:** `OutputFormatTest.bedNamesARowByALocusThatIsNotItsPosition`

An independent model-run tester of the clients selected `chrom`, `chrom_start`, `chrom_end` and `nearest(locus, 'gene') AS gene`. The name was `.`.

**Cause.** The first locus counted as the position even if all three of its parts had columns of their own.

**Fix.** It is then a part of the name. So that `SELECT *` gives what it did, a column called `locus` is left out of each row whose position it repeats. The title alone cannot tell, since a joined table's is `locus` too.
