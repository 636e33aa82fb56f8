# A motif list's header is searched as a motif

**State:** fixed

**Test:** `MisreadTablesTest.unclearMotifListIsRefused`, `plainRowIsNeitherAHeaderNorTwoMotifs`

An independent model-run tester of the fixes found it. Under `ID,TAG` or `name,match` the header's second word was searched, and `wgatar,GATA` searched `GATA`. 0.2.0 does the same.

**Cause.** [An earlier fix](degenerate-motif-taken-for-name.md) had read such a header and was too bold. Taking that out left only a guard on lengths.

**Fix.** The first row is refused, with the header to write, if its name is a column's title or its letters are spelled like a word above motifs in capitals. Four or more plain bases are still a motif. A name of six or more IUPAC letters is refused in any case if it is longer than its motif. The five new cases failed before.

**Cost.** `mutant,ATG` needs a header now.

**Left.** A title that we do not know, beside a word in capitals such as `TAG`, cannot be told from a name and a stop codon.
