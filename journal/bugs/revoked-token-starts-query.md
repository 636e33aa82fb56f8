# A request that is still being sent outlives `revoke`

**State:** fixed
**Test:** `CallersTest.requestThatIsStillBeingSentDoesNotOutliveItsToken`

## Who found it

An independent model-run tester of clients.

## How it showed

A user held back the last byte of a request, was revoked, and sent it. The query listed a sample loaded since; as an admin, the same trick took a backup and removed a sample.

## Cause

The token was judged once, when the headers came, and the client decides how long the rest takes.

## Fix

An exchange keeps its check, and runs it again when a body has been read, so no route has to remember. A query is also judged against the state that it holds, after any wait for a lane. A restore, which reads as it goes, is judged every 100 ms.

## Tries and wrong guesses

- Judging within the body's stream would have covered everything at once. But each look holds the catalog's state, so an upload would then fail, or crawl, in every short outage of the voters. An upload changes nothing until a change names it, and that call is judged.
- A second look-up for every census is not needed: users change only with the epoch, so a query compares two numbers.

## What is left

A change whose request was whole before the revocation goes on, as a running query does.
