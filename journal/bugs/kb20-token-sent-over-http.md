# The recipes and the console send the token to any listener over `http://`

**State:** partly fixed
**Test:** in `e2e/clients.test.js`, "gives a stranger on an http port neither token nor query" and "works through a proxy, and prints large integers in full"; what is left, in `e2e/console.test.js`, "known bug: a stranger who takes the node's port can read the tab's token"

## Who found it

The developers, reading their own design.

## How it showed

On a machine with other users, whoever takes a stopped node's loopback port gets the token of the next recipe or console that calls it.

## Cause

Only the command line had a listener prove itself first.

## Fix

Before each query to an `http://` URL, both recipes make the command line's greeting and check the proof. A stranger cannot pass it on to another node, since nodes refuse a greeting for each other's URLs. The first test failed for both recipes without the fix.

Run as a script, the R recipe also printed 3000000000 as `3e+09`, which an independent model-run tester of the fixes saw. It prints the digits now.

## Tries and wrong guesses

The first version also masked the token, as the command line does, and passed its tests. But a mask is for one run of one node. Behind a load balancer the greeting and the query reach different nodes, so recipes that worked would have been refused. The command line collects masks for that, which is too much for a recipe.

An independent model-run tester of the fixes then found that a token with a space after it, which the node takes, failed the greeting. The recipes trim it.

## Cost

One more call for each query without TLS. R then needs the package openssl.

## What is left

- A stranger who takes the port in the moment between the two calls, or who takes a tunnel's port and relays the greeting, gets the token.
- The console cannot be made safe without TLS. A browser trusts whatever serves the origin, so at the next reload the stranger's own page reads the tab's token, or asks the user for it. A greeting in our page would not be run. Nodes off loopback use TLS, and `--tls` turns it on for the others.
