# Small breaks in the HTTP API, the formats and the audit log

**State:** fixed
**Test:** `OutputFormatTest`, `HttpServiceTest.urlThatCannotBeReadGetsAnErrorInJson`, `HttpServiceTest.clientThatIsIdleAfterASlowRequestIsDropped`, `CallersTest.oneUsersFailuresDoNotPushOutAnothers`, `CallersTest.greetingWithAnUnknownTokenIsAudited`, `CallersTest.misspeltParameterIsRefused`

## Who found it

An independent model-run tester of clients.

## How it showed

`bed` put a real `chrom_start` into the name and wrote an empty chrom. `csv` left `-E5` bare. Attributes were not sorted by key. A bare `|` in a URL got no JSON. One user's failures pushed out another's. A refused greeting left no audit line. A client stayed connected after a slow request. `?at=1` read the newest version in silence.

## Cause

Eight small ones, each in one place. The last two: the read that watches for a hang-up ignores timeouts, and was then waited for without one; and unknown parameters were ignored.

## Fix

Each is mended or refused with its cause. Failures are kept by user. A query refuses parameters that it does not have.

## Tries and wrong guesses

None.
