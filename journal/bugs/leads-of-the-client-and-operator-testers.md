# Four small untruths, from testers' leads

**State:** fixed

**Test:** `UpkeepTest.scrubReplacesAFileDamagedWithoutTrace`, `MisreadTablesTest.unclearMotifListIsRefused`; in `e2e/clients.test.js`, "retag trims a tag as a sheet does"; in `e2e/console.test.js`, "the cluster page says that a silent node's queries are not listed"

Independent model-run testers of the clients and of the operator's tools had no time for these leads. Each was first shown by its test, which failed before the fix.

| what happened | cause | fix |
| --- | --- | --- |
| `status` called the cluster whole while a node was replacing files that it knew to be damaged. | The node stays a replica meanwhile, and the work was listed only as a task. | It is a problem too. |
| A motif list's `NA`, which R writes for a missing value, was searched. | N and A are IUPAC letters, and so is `NaN`. | Both are refused as ambiguous. In lower case they are motifs. |
| `retag` kept a pasted no-break space, so the sample was not in its tag's census. | Sheets trim more than `String.strip` does. | Both trim alike. |
| The Cluster page listed no queries of a silent node, and did not say so. | Only the command line read the header that names such nodes. | The list has a note while any node is down. |
