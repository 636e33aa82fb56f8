# One missing locale garbles SQL and tags

**State:** fixed
**Test:** in `e2e/commands.test.js`, "SQL may start with a comment, and keeps its letters in any locale"

## Who found it

An independent model-run tester of clients.

## How it showed

With a good `LANG` and an `LC_TIME` that the machine lacks, as after ssh, `name = 'TNF-α'` counted 0 and `retag S1 Tromsø` stored a garbled tag. In a German locale a closed pipe exited with 1.

## Cause

The launcher tested bash's own locale, which sets each category alone. The JVM sets all at once, and falls back to ASCII if any fails. A closed pipe is known only by its English message.

## Fix

The launcher always sets `LC_ALL=C.UTF-8` where that exists. An argument that still has a replacement character is refused.

## Tries and wrong guesses

None.
