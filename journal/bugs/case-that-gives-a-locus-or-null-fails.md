# A `CASE` or `nullif` that gives a locus or NULL cannot be planned

**State:** fixed
**Test:** `StandardMeaningTest.validQueryIsPlanned`

**Found by.** An independent model-run tester of the fixes. 0.2.0 answers.

**How it showed.** `covered_bases(CASE WHEN track = 'gene' THEN locus END)` got a 400 with the Java compiler's error.

**Cause.** An earlier fix has generated code hold a NULL without a type as text, so that it can be grouped and sorted. Calcite gives a NULL the type of its `CASE` unless that is a locus, so the code cast text to a locus.

**Fix.** `LowerStandardCalls` gives such a NULL the type of a locus.
