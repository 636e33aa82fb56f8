# A command whose result could not be written exits with 0

**State:** fixed
**Test:** in `e2e/commands.test.js`, "a command whose result cannot be written fails"

## Who found it

An independent model-run tester of clients.

## How it showed

`token add ada > /dev/full` exited with 0, and the token was gone.

## Cause

`System.out` swallows errors, and nothing asked it.

## Fix

`main` puts a stream under `System.out` that keeps the failure, so it holds for every command. The exit code is 1, or 141 for a closed pipe, and the message says that the command was carried out.

## Tries and wrong guesses

`checkError()` alone cannot tell a closed pipe from a full disk.
