# The shell runs half a query when a comment ends in a semicolon

**State:** fixed
**Test:** `SqlShellTest`

## Who found it

An independent model-run tester of clients.

## How it showed

A line that ended in `-- WHERE track = 'peak';` ran at once, without the condition on the next line.

## Cause

The shell looked only at the line's last character.

## Fix

It sets quotes and comments aside first.

## Tries and wrong guesses

The planner's lexer knows them, but refuses an open quote, which here only means that more is to come.
