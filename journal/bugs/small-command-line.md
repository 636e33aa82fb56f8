# Small breaks in the command line

**State:** fixed
**Test:** `ClientTest.falseListenerIsPassedOver`, `FolderLockTest`, `ChangeOnceTest`, and in `e2e/commands.test.js` "SQL that is not UTF-8 is refused"

## Who found it

An independent model-run tester of clients.

## How it showed

SQL in Latin-1 counted 0. `versions` with two options made one and exited with 2. A false listener's `null`, its `CANCELLED` or its endless greeting ended or hung the command. A folder made by `mkdir` stayed open to all.

## Cause

Each has its own: bytes decoded leniently, three calls for one command, a greeting that was believed before it was proved, and a mode that was set only on new folders.

## Fix

One strict decoder serves the command line and the node. `versions` is one change with a ticket. Only this process's own interrupt cancels a greeting, which has a deadline. A node closes a folder that holds nothing but a secret or a token.

## Tries and wrong guesses

A limit on each read did not end a greeting that came a byte a second. Closing any folder that is given would turn `up --dir .` or `--dir /tmp` into a change of the user's other files.
