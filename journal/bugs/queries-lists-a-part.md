# `queries` lists only a part, in silence

**State:** fixed

**Test:** `OutageTest.listOfQueriesNamesTheNodesThatItLacks`

Suspected by a model's reading of the code (KL6), and then shown on five nodes. One had a listing open, and all but one other were paused. `seqshard queries` on that other printed an empty table and nothing else.

**Cause.** The route joined the reports of the nodes that answered, and forgot those that did not. One silent node was enough.

**Fix.** The header `Seqshard-Unheard-Nodes` names them, and the command says that their queries are not listed. The body stays an array, for programs that read it.

**Not chosen.** A refusal would keep an admin from finding and cancelling a query whenever any node is down.

The test was seen to fail with the header left out. The console does not read the header. The same page already says "Node … does not answer".
