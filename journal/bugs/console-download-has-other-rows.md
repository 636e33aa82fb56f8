# A download held other rows than the screen

**State:** partly fixed

**Test:** `e2e/console-tls.test.js`: "a download holds the rows on the screen", "the page writes the same files as the node", "known bug: a bed or arrow download may hold other rows than the screen"

A review of the console in a browser found it at `bdbe2ca`.

**Cause.** *Download* ran the query again, and a `LIMIT` without `ORDER BY` may pick other rows each time.

**Fix.** The page writes `tsv`, `csv` and `json` from the answer that it holds. That repeats the node's escaping in `answer.js`, so a test compares the two byte for byte on awkward values. Its first form had a carriage return in the SQL and failed, because a text area turns that into a line feed; that letter is not compared.

An independent model-run tester of the clients later saw the two differ in CSV for `-Infinity`, `-.` and `+e5`. That is mended, and those are among the values.

The tests do not wait for chance: they change the query of any second run on its way to the node. At `bdbe2ca` the file held the second run's row.

**Left.** `bed`, `arrow` and answers of over 200,000 rows still run the query again. The page says so beside the answer, which is no fix. It would take an Arrow writer in the page, or a route that converts an answer. The third test asserts that the fault is still there.
