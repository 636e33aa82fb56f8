# One flipped bit in a file's header or footer fails every backup

**State:** fixed

**Test:** `FileStoreTest.silentFlipInTheFrameIsNeverCopied`

An independent model-run tester of the operator's tools flipped the last bit of one node's files. `backup` exited with 2 and blamed the backup, on every run, though other replicas were sound.

**Cause.** A node checked only the body of what it sent. Between nodes the receiver notices the rest and asks another replica. A backup is streamed, so only the client noticed, and could tell nobody.

**Fix.** The sender also checks the header with the first chunk, and the whole file with the last. Damage fails that chunk, which another replica then gives, and has the file replaced. The test failed before.

**Cost.** One more checksum over each file that is copied, from the cache.

**Left.** The footer of a file of over 512 MiB is left to the scrub. Damage in the body of a file of 0.1.0, which has no checksums of blocks, breaks one backup off; the next goes round it.
