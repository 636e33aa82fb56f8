# A command waits without end on a connection that was dropped in silence

**State:** partly fixed
**Test:** `ClientTest.queryWhoseConnectionIsDroppedInSilenceEnds`; expected to fail: `ClientTest.changeWhoseConnectionIsDroppedInSilenceIsNotAwaitedForDays`

## Who found it

An independent model-run tester of clients.

## How it showed

A firewall forgot one connection. The node ended the query at its timeout, and the command was still waiting two minutes later.

## Cause

The client watches the node's health on other connections, and never the call itself.

## Fix

A query may leave the client without a byte for its timeout and 30 s, other reading calls for 630 s, and a greeting for 30 s. Only time spent waiting for the node counts, so a slow pager ends nothing.

## Tries and wrong guesses

- The JDK's HTTP client cannot turn on TCP keep-alives.
- The health check could ask whether the node still has the call. But behind a load balancer it reaches other nodes, and a proxy that buffers an upload hides the call for as long as that takes. Sound loads would be given up.

## What is left

Changes, uploads, `check`, `backup` and `restore` take as long as their data does, and still wait for good on such a connection. Changes now have ids, so one could be sent again every few minutes; what a hang-up does to its running build has to be settled first.
