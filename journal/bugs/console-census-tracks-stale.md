# The census form lost its tracks, or changed the question

**State:** fixed

**Test:** `e2e/console-tls.test.js`: "the census form gets its tracks once an outage is over", "a chosen track that is dropped stays chosen, and is said to be gone"

A review of the console in a browser found it at `bdbe2ca`. Opened in an outage, the list of tracks stayed empty. A chosen track that had been dropped became "anywhere" with no word.

**Cause.** The names were asked for once a visit, and a list that is rebuilt without its chosen entry falls back to its first.

**Fix.** The form asks again every 3 s until it has the names, and says why it has none. A track that is gone stays chosen and in the SQL, with a note.

The first test makes its outage in the browser; the second drops a real track. At `bdbe2ca` both waited in vain.
