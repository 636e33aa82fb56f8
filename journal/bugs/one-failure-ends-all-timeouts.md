# One exception ends the task that drives every timeout

**State:** fixed

**Test:** `HttpServiceTest.periodicWorkGoesOnAfterAFailure`

Found by a model's reading of the code. No input is known that sets it off.

**Cause.** `HttpService` ran three tasks on a scheduled executor, which drops a task for good, and in silence, at its first exception. One watches for timeouts and hang-ups, one writes the audit log, and one renews the certificate.

**Fix.** All three are `Chores`, which go on and report a lasting failure to `status`. Trouble with one request does not spare the others their check.

The test makes the audit log's task throw, since nothing outside can make the others do so. It was seen to fail with `Chores` made to stop at an exception.
