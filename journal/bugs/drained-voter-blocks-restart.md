# A prompt restart after a drain waits for the drained voter

**State:** fixed

**Test:** `OwnPastTest.voterThatTheLogHasDroppedIsNotAwaited`

An independent model-run tester of the operator's tools stopped two nodes within a second of draining the third. They waited for it for ever.

**Cause.** The saved state, which lags, said whom to wait for.

**Fix.** After 6 s a node asks its log too, and does not wait for one voter that the log has dropped. If the best log still names that voter, it is awaited after all.

**Script.** The finder's runs exited with 1; it was not run again before the fix. After it, one run exited with 0.
