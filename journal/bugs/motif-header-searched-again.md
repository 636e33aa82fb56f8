# A motif list's header is searched as a motif

**State:** fixed

**Test:** `MisreadTablesTest.unclearMotifListIsRefused`, `plainRowIsNeitherAHeaderNorTwoMotifs`

An independent model-run tester of the fixes found it. Under `ID,TAG` or `name,match` the header's second word was searched, and `wgatar,GATA` searched `GATA`. 0.2.0 does the same.

**Cause.** [An earlier fix](degenerate-motif-taken-for-name.md) had read such a header and was too bold. Taking that out left only a guard on lengths.

**Fix.** The first row is refused, with the header to write, if its name is a column's title or its letters are spelled like a word above motifs in capitals. Four or more plain bases are still a motif. A name of six or more IUPAC letters is refused in any case if it is longer than its motif. The five new cases failed before.

**Cost.** `mutant,ATG` needs a header now.

**A later lead.** `ids,TAG`, `SampleID,TAG` and `well,TAG` were still searched. Titles now count in the plural too, and `TAG` is refused like `BC` above motifs that are all over twice as long, whatever its name.

**Left.** Above shorter motifs, `TAG` beside a title that we do not know is a named stop codon.
