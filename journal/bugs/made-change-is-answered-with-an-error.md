# A change that was made is answered with an error

**State:** fixed

**Test:** `HttpServiceTest.workThatIsDoneIsReportedThoughItWasCancelledMeanwhile`

An independent model-run tester of the core promises saw it in two ways. A node that got SIGTERM answered retags with `UNAVAILABLE`, and a client that shut its sending side got `CANCELLED` for a removal. Both were made, though such errors promise that the try has changed nothing.

**Cause.** A stop and a hang-up cancel the request. A commit does not look at that, but the writing of its reply did, and threw the cancellation in place of the 200.

**Fix.** A reply of one JSON value is whole before it is sent, so it is sent whatever has been cancelled. Every change replies so. If the write fails, the connection breaks, which leaves the outcome open. The test failed before.
