# The recipes and the console send the token to any listener over `http://`

**State:** open
**Test:** expected to fail: in `e2e/clients.test.js`, "still sends its token to any listener over http"

## Who found it

The developers, reading their own design.

## How it showed

On a machine with other users, whoever takes a stopped node's loopback port gets the token of the next recipe or console that calls it.

## Cause

Only the command line has a listener prove itself first.

## Fix

None yet.

## Tries and wrong guesses

None was made.

## What is left

The recipes could make the command line's greeting, in some twenty lines each; R would need a package for HMAC. The console cannot be made safe on reload, since a false listener then serves the page itself. Nodes off loopback use TLS, which has no such gap.
