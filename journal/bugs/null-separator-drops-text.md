# `string_agg` leaves out a row whose separator is NULL

**State:** fixed
**Test:** `StandardMeaningTest.missingSeparatorDropsNoText`

**Found by.** An independent model-run tester of the clients, as a lead.

**How it showed.** `string_agg(sample, NULL)` gave NULL, and with a column as the separator some texts were missing.

**Cause.** Calcite skips a row if any operand of the aggregate is NULL.

**Fix.** A NULL separator is the empty text, as in PostgreSQL. All three cases failed without it.
