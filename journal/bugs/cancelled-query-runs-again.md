# A cancelled query is sent again to the next URL

**State:** fixed
**Test:** `HttpServiceTest.failureAfterTheFirstChunkStillHasItsStatusLine`

## Who found it

An independent model-run tester of clients.

## How it showed

A listing that was cancelled, or timed out, after 400 KB of rows closed its connection with no status line. The command took that for a dead node, and asked the next.

## Cause

Helidon holds the first chunk back, with the status, and `ReplyStream` never flushed. The finder had guessed so, rightly.

## Fix

Each chunk is flushed.

## Tries and wrong guesses

None.
