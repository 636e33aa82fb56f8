# A `UNION` with text makes another branch sort its numbers as text

**State:** fixed
**Test:** `StandardMeaningTest.branchSortsItsOwnValues`

**Found by.** An independent model-run tester of the clients. 0.2.0 has it too.

**How it showed.** `(SELECT chrom_start AS s … ORDER BY s DESC LIMIT 3) UNION ALL SELECT 'total'` chose 700 over 4500. With a double in the other branch, `ORDER BY s / 1000` divided doubles. So it did in the subquery of an `IN` or `ALL` with a double.

**Cause.** Calcite casts the column within the branch's select list, which `ORDER BY` reads by alias or number only later.

**Fix.** `Coercion` writes the keys out before the cast is added. Thirteen cases failed without it: ten with the refusal of [mixed values](set-operation-compares-in-silence.md), which had come in between, and three with wrong rows.

**Tried and dropped.** Writing the keys out was not enough for a column without an alias, as Calcite matches keys against a stale copy of the select list. Putting `SELECT *` around each branch was only thought through: it would lose the names of columns without an alias.
