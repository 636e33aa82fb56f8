# A node with TLS does not start on a full disk

**State:** fixed

**Test:** `CertificateRenewalTest.certificateIsWrittenOnlyIfTheFolderLacksIt`

Suspected by a model-run reviewer, and then shown on one real node: restarted on a full disk, it exited with "No space left on device", where a node without TLS starts.

**Cause.** Every start wrote `ca.pem` again.

**Fix.** It is written only if the file holds no certificate that this cluster's key has signed. Comparing the text was the first idea, and would never match: the signature differs at each start. The same trial passed afterwards.

**Also tried.** A lone voter restarted with 8 MB free did not serve until it had room, and then did so by itself with nothing lost. That has [its own entry](lone-voter-on-a-full-disk.md).
