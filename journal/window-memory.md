# A window over a million rows no longer fits

An independent model-run tester got `TOO_LARGE` for `row_number() OVER (PARTITION BY sample ORDER BY score DESC)` over 1,000,000 regions. 0.2.0 answers. With `sample, name, score`, 900,000 rows pass in both, and 1,200,000 in neither.

**Cause.** Calcite cannot order infinities and NaN, so `LowerKeys` now adds a boxed long for each double that is a key. The rule for the charge is as it was, and that column raises it from 253 to 281 bytes a row. The changelog's numbers of rows are 256 MiB divided by these.

**The limit.** Both manuals give a query 256 MiB, "about 500,000 whole rows of `matches`, 900,000 groups or distinct values". Neither promises a million rows.

**Measured.** The most live heap in some 60 class histograms of one node, while it ran the query over 900,000 rows again and again. Samples can miss the peak, so these are lower bounds.

| partitions | bytes a row |
| --- | --- |
| 9, by `sample` | 213 |
| 900,000, by `sample, name` | 276 |

**The charge stays.** It is a third too high for few partitions, but right for many, and one rule serves both. The changelog states the cost.

**Not tried.** A lower charge a row with another for each partition would admit this query. It would first need measurements of windows with several results, which only the present margin pays for.
