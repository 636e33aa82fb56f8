# A failed download read as if the answer on the screen were cut

**State:** fixed

**Test:** `e2e/console-tls.test.js`: "a download that fails is not blamed on the answer"

A review of the console in a browser found it at `bdbe2ca`.

**Cause.** Queries and downloads shared the code that reads a reply, and that code worded the error.

**Fix.** It gives only the reason. Each caller says what failed: a download names its file, and says that nothing was saved.

At `bdbe2ca` the test got "The answer is incomplete."
