# A node that is cut off says that a valid token is unknown

**State:** fixed
**Test:** `CallersTest.nodeThatIsCutOffDoesNotCallATokenUnknown`

## Who found it

An independent model-run tester of clients.

## How it showed

A token made during a cut got 401 from the cut-off node, and the command asked no other.

## Cause

The node looked in the last users that it knew, and reported a miss as a fact.

## Fix

It gives the failure that kept it from being sure, `NO_QUORUM`, on which a command moves on.

## Tries and wrong guesses

None.
