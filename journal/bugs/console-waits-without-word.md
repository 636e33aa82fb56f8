# The console waited for a paused node with no word

**State:** fixed

**Test:** `e2e/console-tls.test.js`: "a silent node is reported during a query and in Samples, until it answers"

A review of the console in a browser found it at `bdbe2ca`.

**Cause.** Only the cluster page had a time limit. A query cannot have one so short, since it may rightly be silent for minutes.

**Fix.** While a call has been waiting for a second or more, the page asks `/health`. If that gets no reply of any kind in 4 s, the page says that the node is silent, and keeps waiting. This covers queries, Samples, the census form, downloads, pins and signing in.

The test pauses a real node. At `bdbe2ca` no word came in 30 s.

**Cost.** One small call a second while a tab waits.
