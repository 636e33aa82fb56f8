# A large load never commits if its builder is cut off again and again

**State:** fixed

**Test:** `BuildTurnsTest.nodeThatIsCutOffDoesNotCallUploadsLost`, `BuildTurnsTest.workOfABuilderThatLostTheVotersIsKeptForTheNextTryAndThenEnded`

A model-run tester saw it once: three unrelated genomes of 50 Mb, on five nodes and two cores with queries running, had not committed after 330 s while one node at a time was paused or cut off for 10 s. Two tries with pauses alone did not show it. With cut links too, and victims drawn by lot, the load took 165 s. With every fault aimed at the builder, one every 20 s, it was still in its first stage after 350 s.

**Causes.** Both need a cut link, since a paused builder does nothing.

- The builder failed, asked after the uploads, reached no holder, and said `UPLOAD_LOST`. The client sent them again. A task's key includes its uploads, so nothing that was made counted any more.
- A builder that has failed for want of the voters ended its build as soon as it was back, and with it all that the nodes had kept.

**Fix.** A node calls uploads lost only while it has a quorum. A build that fails for want of one stays registered for 10 s, for the next try or another node to take over. Both tests failed before. Under the same ten faults at its builders, the load then committed in 209 s, in one run.

**Wrong guess.** I read the second cause in the code, and took it for the only one. With that fix alone the load had not committed after 350 s either. The audit logs then showed `UPLOAD_LOST` after nearly every cut.

**Cost.** After such a failure, a purge or a split may wait 10 s longer for its turn.

**Left.** An upload whose only holder is out of reach is still sent again, and the build then starts afresh.
