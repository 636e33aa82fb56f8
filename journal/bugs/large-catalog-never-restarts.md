# A catalog of over 128 MiB never serves again after a restart

**State:** fixed

**Test:** `VoterFaultsTest.catalogLargerThanAnyMessageRestartsAndIsFetched`

An independent model-run tester of the operator's tools retagged 450 samples with long attributes 19 times. Every change was made, but after a restart the node never became ready.

**Cause.** Forming a group, and catching up, sent the whole catalog in one message, whose limit is 128 MiB.

**Fix.** An image of over 8 MiB leaves its ranges and samples on the sender's `ImageShelf`, and the receiver fetches them a page at a time, each with its own deadline. Only the best log is fetched. The deadlines of the calls around it grow with the size. Equal sample records are shared between all states in a heap, and the catalog's files are streamed, since a start holds several states at once.

A higher limit on messages was considered, and dropped: each voter's copy would lie in the heap of one node.

**Script.** With 145 MB it exited with 0 after the fix; with 138 MB before, with 1.

**Cost.** The protocol has a new service.

**Left.** A start briefly holds two copies of the records, so a catalog of nearly half the heap needs a larger heap. That was not tried.
