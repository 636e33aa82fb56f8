# A node that nobody can call holds the build turn

**State:** fixed

**Test:** `BuildTurnsTest.nodeWhoseTriesKeepFailingLetsAnotherGoFirst`

Found by an independent model-run tester of the core. Calls to one follower were dropped, while its own went out. It took a load, and kept the cluster's one build through ten hopeless tries of 8 s, so a small load through a sound node took 58 to 77 s.

**Cause.** A turn is taken over only from a node that the voters miss, and they heard this one.

**Fix.** A turn whose second try has failed within its first minute ends its build if another node waits, and queues again. The change goes on with the tries that it has left.

**Tries.** Letting a waiter take over from a builder that it cannot reach was rejected: with one cut link, two sound nodes would take the build from each other for ever. Giving way at any age was rejected too, since an ended build loses its work.

**Script.** Exit 1 for its finder, 0 after the fix.

**Left.** A node that falls into this state later in a long build still uses all its tries, about 80 s.
