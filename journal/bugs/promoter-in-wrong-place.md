# Two rare files put a promoter in the wrong place

**State:** fixed

**Test:** `MisreadRegionsTest.repeatedPartMovesNoPromoter`, `MisreadRegionsTest.clippedGeneHasThePromoterOfWhatIsLeft`

An independent model-run tester of the clients found both.

| showed | cause | fix |
| --- | --- | --- |
| With the row of `part=2` twice, as `cat` leaves it, the promoter went to part 2. | Two rows with one number made the gene count as unnumbered. | They do so only if they lie in different places. |
| With `overhang=clip`, a gene on `-` that runs past its contig got an empty promoter. | The promoter was made first and clipped afterwards. | The gene is clipped first. The tester called this one arguable, but nobody wants an empty promoter. |
