# `up` on a full disk leaves a node that `down` cannot stop

**State:** fixed

**Test:** `NodeProcessTest.nodeWhoseIdCannotBeSavedIsNotLeftRunning`

A suspicion from the code, then shown on a file system of 24 KiB. `up` started three nodes and failed at the third one's pid file. `down` stopped two, and the third ran on.

**Cause.** The id is known, and so written, only after the start.

**Fix.** A node whose id cannot be saved is killed at once. The test failed before.
