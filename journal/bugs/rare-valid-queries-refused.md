# Rare valid queries are refused

**State:** fixed
**Test:** `StandardMeaningTest.joinToASetOperationIsPlanned`, `StandardMeaningTest.subQueryReadsAColumnOfItsOuterUsing`, `StandardMeaningTest.whatCannotBeAPamTestsTheColumn`, `StandardMeaningTest.longKeyMayHoldAList`, `StandardMeaningTest.formThatCalciteOverlooksIsAnswered`, `RefusalTest.mistakeIsExplained`

**Found by.** Independent model-run testers of the fixes, of SQL and of clients, and the model that fixed them. Each query got a 400, but for the two that are marked as misread.

| query | cause | fix |
| --- | --- | --- |
| a `RIGHT JOIN` to an `INTERSECT` or `EXCEPT` of a literal list. 0.2.0 answers it. | A condition crossed the join with the list's type, `VARCHAR(2)`. The first guess, nullability, was wrong. | `Metadata` gives it the side's own types. |
| a join to an `INTERSECT` with an `IN` list: "cannot translate call $in" | Calcite compiles the sides' conditions to see which imply others. | `Metadata` lists them all. |
| a subquery that reads a `USING` column of its outer query. Misread in an `ON` after a comma. | Calcite merges such a column only in its own query. | `SharedColumns` names the table. |
| `pam = right(sequence, 3)` or `pam = 3` for another table's column. 0.2.0 answers it. | Any `pam =` beside a search was a PAM. | What cannot be a PAM tests the column. |
| `pam = true` or `pam = 1 + 1` for such a column, and an outer `USING` column `pam` with no search in sight | The first fixes knew only plain numbers, and passed over every `pam`. | The constant's type decides, and `pam` is passed over only beside a table with `sequence`. |
| `GROUP BY` of 7 keys, or a `ROLLUP` of 4, with a list or a map among them; an `EXISTS` over `UNNEST` and a join | Calcite holds such a key as an array of `Comparable`. | `LowerLongKeys` groups by a text. Leaving out the `DISTINCT` of `EXISTS` mended only the last query, and was dropped. |
| `IN (-1, 0.5)` in an aggregate that a window reads | Calcite overlooks the list. | `ListsInWindows` writes it as `OR`. |
| `position(a \|\| b IN c)` | The grammar takes no operator or parentheses there. | The shape wraps it in a call, once parsing has failed. |
| a `WITH` in a key of `ORDER BY` | Its name was taken for a column. | It is put in a `SELECT`. |
| `SELECT x ISNULL`, misread | The word was an alias. | It is refused, and the error names `IS NULL`. |

**Result.** Of 1,500 generated joins to set operations, 137 differed from PostgreSQL 15 before. Now only those with an unknown sample's name do. Of 500 generated subqueries under `USING`, 19 of those that PostgreSQL answers are refused as the manual says: they read a merged key of `GROUP BY`.

**Left as it is.**

- `FROM ((SELECT … LIMIT 5) ORDER BY …)` is refused with advice, as the manual says, and 0.2.0 refuses it too. PostgreSQL sorts before that `LIMIT`, and the standard after it.
- In a subquery over a table with `sequence`, an outer `USING` column `pam` needs its table's name.
- `pam = g.pam` and `pam = 'NGG' OR …` in a subquery over `matches` are refused. 0.2.0 read an outer column there, but both look like a PAM that cannot be searched for.
