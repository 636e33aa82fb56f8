# A command waits without end on a connection that was dropped in silence

**State:** fixed
**Test:** `ClientTest.queryWhoseConnectionIsDroppedInSilenceEnds`, `ClientTest.changeIsSentAgainOnceNoNodeHasItAndNotBefore`, `ApiTest.everyNodeKnowsACallForAsLongAsOneIsAtWorkOnIt`

## Who found it

An independent model-run tester of clients.

## How it showed

A firewall forgot one connection. The node ended the query at its timeout, and the command was still waiting two minutes later. Changes, uploads, `check`, `backup` and `restore` waited for good.

## Cause

The client watched the node's health on other connections, and never the call itself.

## Fix

A query may leave the client without a byte for its timeout and 30 s, other reading calls for 630 s, and a greeting for 30 s. Only time spent waiting for the node counts, so a slow pager ends nothing.

A call that may take hours carries an id. While no byte moves, the client asks every 10 s whether any node is at work on it. It gives the call up after two denials, or after 630 s without an answer. A node ends its side of a dead connection when its work is done, or after two minutes of a blocked read or write. Changes, uploads and restores are then tried again; `check` and `backup` go to another node or fail.

## Tries and wrong guesses

- The JDK's HTTP client cannot turn on TCP keep-alives.
- Asking was first given up, since behind a load balancer the question reaches other nodes, and a proxy that buffers an upload hides the call. So the node that is asked asks the others, and a body that is still being taken counts as life.
- Blanks sent ahead of the reply would fix its status too early, and a buffering proxy would hold them back.

## What is left

Nodes of 0.2.0 cannot answer the question, so a command still waits for good on those. A backup that broke off has to be run again.
