# The planner

## The problem

A census must reach the shards whole, and all other SQL must still be right, within a 1 GiB heap, without a second SQL engine of ours.

## What was chosen

Calcite parses and validates. A fixed sequence of small rewrites then turns subqueries into joins ([why not Calcite's](second-reading.md#against-postgresql)) and moves work into scans, and Calcite's generated operators run the rest. There is no search by cost: work in a scan is spread over the shards and moves fewer rows, and the one choice that depends on the data, seek or scan, is the gateway's.

Four ideas kept the scan's protocol small.

- **Feeds.** `motif IN (SELECT …)`, a join with a motif list, and `sample LIKE …` are one mechanism: a small query runs first and fills a slot with a set, just as a literal `IN` list does.
- **Flags.** A track test in `CASE` or `GROUP BY` becomes one scan for each way that the tests can fall, up to three tests. The alternative, a computed output column, needed code in every shard and was not built.
- **Weights.** Below any aggregate, a scan of few-valued columns sends each distinct row once with its count, and the count rides up through filters, joins and unions. One rewrite so covers `samples LEFT JOIN matches`, `avg(mismatches)`, `FILTER` and `count(DISTINCT sample)`.
- **Outer joins from pairs.** An outer, semi or anti locus join is the pushed inner join plus the rows without a partner.

A locus has no strand. With one inside it, a palindrome would be two loci; with one that equality ignores, grouping would pick a strand by chance. So `'same'` and `'opposite'` read the `strand` column beside the locus.

## What trying it found

The first version was right but failed on ordinary follow-up questions. These are on three local nodes with 200 genomes of 5 Mb and the motif GATC (6.7 million hits). Each is the second of two runs on a machine with a load average near 40, and the shards' code also changed in between.

| question | at 77f877c | at b2d73f5 | the fix |
| --- | --- | --- | --- |
| samples without a hit, by `NOT EXISTS` | out of budget | 0.13 s | `DISTINCT` where only presence matters, then weights |
| the same by `EXCEPT` | out of budget | 0.05 s | the same |
| hits for which a gene `EXISTS` | out of budget | 0.04 s | it is a track test |
| hits for each gene, with zeros | out of budget | 0.82 s | weights through `UNION ALL` |
| `samples JOIN matches JOIN regions` | 6.0 s | 0.26 s | join the two scans first |

Short queries could also hold a core for ever, out of cancellation's reach. These each ran past 8 s: 45 nested `NULLIF`s, 25 `ROLLUP`s, 40 chained `WITH`s that each use a column twice, and `LIKE` with 21 percent signs. The first two are now refused by their written-out size, generated steps are no longer merged, and `LIKE` does not backtrack.

## Comparing the two modes is not enough

The reference shares the parser, the operators and some rewrites with the cluster. Swapping a join's sides also swapped an anti join, and both modes agreed on the wrong, empty answer. It showed only because the test demands some rows. `string_agg(DISTINCT … ORDER BY …)` likewise lost its order in both.

So `KnownAnswersTest` holds answers worked out from the definitions. In a one-off check, 2,700 generated queries (2,296 with rows) were also run on SQLite 3.40, with the search and the locus functions written again in Python. None differed. The generator makes no window functions.

## Queries that could only mislead

A search is exact unless a condition bounds its mismatches, and a locus belongs to its sample. Both rules gave answers that were right by the manual and wrong to any reader.

| query | options | chosen |
| --- | --- | --- |
| `count(*) FILTER (WHERE mismatches <= 2)` with no bound | widen the search to the test's bound; refuse | Refuse. Widening would change the `count(*)` beside it. The check follows a value through arithmetic, aggregates and windows, but not through a count. |
| a `WITH` table that only one reader bounds | make every `WITH` exact unless it is bounded inside; refuse if readers disagree | The second, which keeps every query that was consistent. A scan carries the place where `matches` was written. |
| loci of two samples | look at literals while planning; compare the scans' sample sets at each run | The second, since plans are shared and tags and attributes choose samples too. The reference plans such a query twice, so that both modes refuse alike. |

The last check does not see a pairing such as `s.sample <> t.sample` that is made through two copies of `samples`, nor a subquery that runs for each row.

`USING` could have been refused with a hint, but it is how most people write the join with `samples`. Its column is now given a table's name before validation, as PostgreSQL does. Calcite's `COALESCE` of both sides would have hidden the column from the pushdown and from the check of names.

## Against PostgreSQL, in the tests

`PostgresAgreesTest` sends the same text to both; PostgreSQL gets a composite type for loci and SQL functions for the predicates. Its first 4,500 queries gave 10 wrong answers and a crash, of two causes:

- Calcite types `string_agg` as its operand, so over no rows `IS NULL` was false and `HAVING` kept the group.
- A slip in the change under test had dropped the rule that a track predicate is NULL without the track, wherever no scan took it. `KnownAnswersTest` and `RefusalTest` passed with it.

They also showed that `string_agg` could not be planned under `ROLLUP`, or with both `ORDER BY` and `FILTER`; the first now works and the second is refused by name. The next 8,000 queries differed once, in `DISTINCT` over PostgreSQL's last digits of `corr`, so the generator now rounds. Of 6,000 more, 5,851 were compared and one differed, by PostgreSQL 15's own fault: it does not sort by a `ROLLUP` key that `WHERE` made constant.

After the last round of fixes, 20,800 queries ran on the new seeds 8301 to 8304. PostgreSQL itself failed on 1,156. Of the rest, 19,219 were compared and none differed. 322 got a refusal that the manual lists. 96 were refused as "never meet", and for each PostgreSQL gave the same rows with one comparison of loci made false. The other 7 failed the test, on an assertion in Calcite's simplifier about an expression that is typed as nullable though its operands are not. With assertions off, as on a node, all 7 gave PostgreSQL's answer.

After further fixes, 20,000 queries ran on the seeds 9301 to 9305, and 18,486 answers were compared. One differed and one query could not be planned; [both are mended](bugs/types-and-order-lost-in-rewrites.md). Three tripped the same assertion. Each of those divides by `nullif(5, 0)` or the like, which Calcite works out while the division keeps its nullable type. With assertions off, all three gave PostgreSQL's answer. Two were refused as "never meet" in a way that the test cannot confirm: a subquery tests `<` or `<>` between the samples of two loci that the outer query joins. That test is never true, but PostgreSQL answers.

Those two kinds were then mended at their causes, [the assertion](bugs/simplifier-breaks-its-own-rules.md) and [the refusal](bugs/subquery-keeps-outer-loci-apart.md). Each run below has 2,000 queries for each seed. The queries that were not compared failed in PostgreSQL, or got a refusal that the test accepts.

| code | seeds | compared | differed | failed the test otherwise |
| --- | --- | --- | --- | --- |
| before the mends | 11301 to 11310 | 18,414 | 0 | 5 assertions, 4 "never meet" |
| after them | 12401 to 12410 | 18,439 | 0 | 0 |
| after the fixes of names in generated code and of `log10` | 13501 to 13510 | 18,412 | 0 | 1 "never meet", since mended |

On the code of the last row, 2,000 queries with unguarded divisions passed on seed 13520. So did 3,000 queries each, half of them with such divisions, on two builds that always choose all keys or only the asked keys for subqueries (seeds 13521 to 13524). An independent tester's five generators got some 8,000 answers from a real node. One differed, by the fault of PostgreSQL 15 in sorting by a `ROLLUP` key that is named above.

The 17 scripts that showed the bugs of 0.2.0 in SQL all hold on the same code.

Some 440 queries from the manual, the tests and variations of them also ran on a node of 0.2.0 and on one of the new code, to compare answers and scans. What that found is in `bugs/`. One loss stays: a `WITH` with `ORDER BY` and no `LIMIT` is now sorted, so `nearest` above it runs on one node.

Calcite still cannot plan a join that compares with a computed NULL, or `SELECT DISTINCT` of a window with `ORDER BY` by number.

## Memory

Calcite's operators have no budget, so a guard before each one charges what it will keep. The estimate errs high. With an endless input in a 1 GiB heap, and the live heap sampled every 65,536 rows:

| operator | rows read when 256 MiB was charged | most live heap, MiB |
| --- | --- | --- |
| sort of whole matches | 490,000 | 110 |
| sort of two columns | 1,080,000 | 136 |
| `GROUP BY`, all keys distinct | 920,000 | 123 |
| `count(DISTINCT)` | 1,080,000 | 128 |
| hash join | 1,080,000 | 193 |

## Still weak

- Sorts and groups do not spill. Counting the distinct samples of each of 100,000 guides, with a PAM, in those 200 genomes exceeds the budget.
- `count(m.locus)` in a left join lists every hit: 1.2 s, against 0.05 s for `count(m.motif)`.
- Motifs with different bounds in one search are all looked up with the largest.
