# `up` on a node's folder overwrites the secret and the only token

**State:** fixed
**Test:** in `e2e/commands.test.js`, "up leaves a node's own folder alone" and "up keeps the secret and the token if only its list of ports is lost"

## Who found it

An independent model-run tester of the operator's tools.

## How it showed

A stopped node's folder was given to `up --dir`. That made a new, empty cluster beside the node's data, and replaced `secret` and `token`. The real cluster has only the token's hash, so nobody could use it again.

## Cause

`LocalCluster.prepare` wrote both files whenever `cluster.json` was missing.

## Fix

It refuses a folder that has a node's catalog, and never replaces a secret or a token. The second also lets a local cluster start again after `cluster.json` was lost.

## Tries and wrong guesses

None.
