# Behind a load balancer the command line is told that its token is unknown

**State:** fixed
**Test:** `CallersTest.callGetsThroughABalancerThatTakesTheNodesInTurn`

## Who found it

An independent model-run tester of clients.

## How it showed

Over `http://`, through a proxy that takes the nodes in turn, every command exited with 3.

## Cause

The ticket that stands for the token is good at one run of one node, and the call reached another than the greeting.

## Fix

A greeting has just shown that the cluster knows the token, so a 401 after it means another node. The client greets again and sends all the tickets that it has, up to 48. Past that it says what the balancer does.

## Tries and wrong guesses

- A ticket that every node accepts would let a false listener replay it.
- Greeting once more when the node was known still went round in a circle with three nodes: the greetings met two of them and the calls the third. Any fixed pattern does so for some number of nodes, so the extra greeting is drawn by lot.
