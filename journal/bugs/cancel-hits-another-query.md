# After a restart, a query's id cancels another query

**State:** fixed
**Test:** `CallersTest.queryOfANodesNextRunHasAnotherId`

## Who found it

An independent model-run tester of clients.

## How it showed

An admin cancelled by an id seen before the node restarted, and stopped another user's query.

## Cause

Queries were numbered from 1 in every run.

## Fix

Each run adds a random 40-bit number to the ids that it shows.

## Tries and wrong guesses

The counter itself could not start elsewhere: admission reads it as the number of queries so far.
