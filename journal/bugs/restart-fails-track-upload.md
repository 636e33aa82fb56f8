# A node's restart fails a load, which blames the user's file

**State:** fixed

**Test:** `LoaderTest.fileIsReadAgainForANodeThatHasRestartedSinceItsGreeting`

Found by an independent model-run tester of the clients. Over plain HTTP, the first upload to a node that had restarted ended the load with "cannot be read: ClosedChannelException".

**Cause.** The kept ticket got 401, and the transport greeted again and repeated the call with a stream that the first try had used up.

**Fix.** The transport never repeats a call with a streamed body. It greets again and reports a passing failure, and the caller opens the file anew. That covers genomes, tracks, templates and restores.

The test's first form passed without the fix: the stand-in node broke on the empty second body, and the load went on elsewhere. It now counts empty bodies. So the old code did send a used-up stream as an empty upload.

**Script.** Exit 1 before, 0 after.
