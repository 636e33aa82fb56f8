# A node that restarts with an empty folder fails other nodes' counts in the merge tree

**State:** fixed

**Test:** `ScatterPressureTest.troubleOfADelegateFailsNoCount`

Found by an independent model-run tester of scale. On 72 nodes, counts on sound gateways ended with `NO_QUORUM`, "This node has not joined yet."

**Cause.** A node with no catalog was chosen to sum others' counts. Only five kinds of error were tried again, so its own trouble failed the query.

**Fix.** After any error of such a node, the gateway asks the replicas itself. If the error is the query's, they give it too. That also covers `TOO_LARGE` from a node that sums.

A call that another had beaten ran on until its step ended, though its answer would be dropped. It is now cancelled. That may be why [counts on 72 crowded nodes](kl12-merged-counts-ask-again.md) took hundreds of calls.

**Script.** Exit 0 after, in one run. We did not run it before the fix; its finder had 3 failures in 8 restarts. The test was seen to fail with the fix switched off.
