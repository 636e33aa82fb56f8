# Samples showed old rows in an outage

**State:** fixed

**Test:** `e2e/console-tls.test.js`: "a search shows no samples when they could not be read"

A review of the console in a browser found it at `bdbe2ca`. With two of three nodes stopped, typing in the search drew the rows of an earlier visit, or "version undefined".

**Cause.** The search drew whatever had last been fetched, whether or not this visit's query had succeeded.

**Fix.** Each visit forgets the rows, and nothing is drawn until its own have come. Leaving a page also aborts the calls that open it, so their late reply or error cannot land on another page.

The test answers the query with `NO_QUORUM` in the browser; it stops no node. At `bdbe2ca` it got "3 of 4 samples in version 1".
