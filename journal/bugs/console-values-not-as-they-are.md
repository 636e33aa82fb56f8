# NULL looked like empty text, and attributes showed their escapes

**State:** fixed

**Test:** `e2e/console-tls.test.js`: "NULL, empty text and attributes are shown as they are"

A review of the console in a browser found it at `bdbe2ca`.

**Cause.** The page read answers as TSV, which has no types, writes NULL as nothing and percent-escapes attributes.

**Fix.** It reads `json`. NULL is shown in faint italics, and each attribute in a box of its own, so no text can pass for either. Numbers are quoted before parsing, because `JSON.parse` would round large integers.

At `bdbe2ca` the test got an empty cell for NULL.

**Cost.** The page holds the answer's text as well as its rows.
