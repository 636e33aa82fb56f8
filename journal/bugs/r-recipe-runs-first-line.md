# The R recipe runs only the first line of a query

**State:** fixed

**Test:** in `e2e/clients.test.js`, "the R recipe takes a query as lines"

An independent model-run tester of the clients called `query(readLines("q.sql"))`. It got the count without the `WHERE` of the second line, and only R's warning that "all but the first element will be ignored".

**Cause.** `charToRaw` takes a vector's first element.

**Fix.** The lines are joined with line feeds, so a comment still ends with its line. The test failed before. The Python recipe raises an error for a list.
