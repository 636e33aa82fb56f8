# A track that a sample lacks, and a chrom that none has

Both used to pass for "none": a sample with no `gene` track kept all its hits under `NOT inside(locus, 'gene')`, and `chrom = '1'` found nothing where every sample has `chr1`.

## Track predicates are NULL

Calcite asks each function whether it is null exactly when an operand is. Saying yes turns `inside(…) IS NULL` into false. Saying no stops `WHERE inside(…)` from making an outer join an inner one, which pushdown needs.

So the predicate stays strict, and its track becomes `$held_track(locus, 'gene')`, which is null if the sample lacks the track. Shards still see two values: a negated test is narrowed to the samples that hold the track. A test that is a column runs as up to three scans, one for each value.

## Unknown chroms

The catalog cannot list chroms, since a draft assembly may have a million. Three steps keep the check off ordinary queries:

1. A scan that is confined to one chrom and gives a row has proved it.
2. The gateway remembers, for each chrom that it has looked up, a sample that has it. A sample id always stands for the same text, so that holds in any version that shows the sample.
3. Otherwise it asks the directories of 1 sample, then 16, and so on, those of the query first. Only a name that is really unknown reads them all.

The check runs before the first row leaves, so `chrom IN ('chr1', '2')` and `chrom <> 'M'` are refused too, though they find rows.
