# A census and its link gave different plots

**State:** fixed

**Test:** `e2e/console-tls.test.js`: "a census plots all (2) from its form, its link and the editor", "a census plots all (1 of 2) from its form, its link and the editor"

A review of the console in a browser found it at `bdbe2ca`. A census of some tags had medians in the form, and none behind its link or in the editor. Without zeros, "3 of 16" counted samples that were never asked about.

**Cause.** Which samples a plot covers came from a flag that only the form passed, and only with zeros on.

**Fix.** It follows from the SQL text alone. `census-sql.js` reads the motif, track and tags back out of the text and writes the census again. If the two texts agree, the plot covers the samples that fit the tags and have the track. Links that were saved earlier gain this too.

**Not taken.** A flag in the link would have outlived an edit of the SQL, or been lost at the first one.

At `bdbe2ca` the tests got "all (2 of 4)" and "all (1 of 4)".

**Left.** For SQL of another shape the page cannot know who was asked about. It counts against all samples, and draws no median where some are missing.
