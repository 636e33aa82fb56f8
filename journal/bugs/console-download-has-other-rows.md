# A download held other rows than the screen

**State:** fixed

**Test:** `e2e/console-tls.test.js`: "a download holds the rows on the screen", "the page saves the same files as the node gives", "an answer that is converted in several pieces makes one file", "a download of over 200,000 rows holds the rows on the screen", "a download of a huge row holds the row on the screen", "a download that runs its query again leaves a later answer on the screen"; `ApiTest.convertedAnswerIsWhatItsQueryGives`, `.conversionThatWouldFillTheMemoryIsRefused`

A review of the console in a browser found it at `bdbe2ca`.

**Cause.** *Download* ran the query again, and a `LIMIT` without `ORDER BY` may pick other rows each time.

**First fix.** The page wrote `tsv`, `csv` and `json` from the answer that it held. That repeated the node's escaping, so a test compares the two byte for byte on awkward values. Its first form had a carriage return in the SQL and failed, because a text area turns that into a line feed; that letter is not compared.

An independent model-run tester of the clients later saw the two differ in CSV for `-Infinity`, `-.` and `+e5`. That is mended, and those are among the values.

The tests do not wait for chance: they change the query of any second run on its way to the node. At `bdbe2ca` the file held the second run's row.

**Fix.** `bed` and `arrow` still ran the query again. Now the page sends the rows that it holds to `POST /v1/convert`, and its own writers are gone. It sends them in pieces of half a million characters, and joins the files without their repeated headers, so an answer may be larger than a request's body. The node admits each piece like a query, and charges its memory before parsing it.

**Tries and wrong guesses.** Charging by the body's size alone would not do: a short value takes thirty times its bytes, and each Arrow column starts with up to 128 KiB. The test of a slow download held back every request for the file. There are now two, so it holds back the first.

**Long answers.** The page does not hold an answer of over 200,000 rows, and cannot send back a row of over two million characters, so those still need a second run. That run now sends its first rows as JSON too, between the pieces of the file (`preview`), and they replace the rows on the screen. The node holds nothing more for it. The first two tests of this failed before.

Two other ways were weighed and not built. Reading the second run as JSON and converting it would take thousands of requests for a gigabyte, any of which may be refused, and fails for a row past a body's limit. Showing the file's own first lines would need a reader of each format in the page, Arrow included.
