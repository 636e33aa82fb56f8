# The new command line locks the only admin out of a cluster that runs 0.2.0

**State:** fixed

**Test:** `ClientTest.nodeOfAnEarlierReleaseIsSentNoChange`

An independent model-run tester of the operator's tools found it. With the command line upgraded before the nodes, `token add admin --admin --replace` exited with 0 and printed a token that got 401. The old token was gone too.

**Cause.** Our own fix had moved the drawing of a token from the node to the command, which sends only its hash. A node of 0.2.0 ignores that, draws a token and returns it, and the command dropped the reply. Only nodes checked each other's release.

**Fix.** Every change first asks for the catalog's newest index, which earlier releases do not report. Without it the command now refuses, before anything is sent. That covers all kinds of change, whose ids an old node would ignore as well. Queries, `status` and `backup` still work, so the backup before an upgrade can be made with either.

**Not chosen.** Printing the old node's token would have been code for old programs, and mended one command.

The test failed before the fix.
