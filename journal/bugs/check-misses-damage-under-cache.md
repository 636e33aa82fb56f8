# `check` misses damage on the disk while the cache is sound

**State:** fixed

**Test:** `FileStoreTest.cacheDoesNotVouchForAFileThatIsWrongOrUnreadableOnTheDisk`

Found by an independent model-run tester of the operator's tools, who flipped a byte beneath the file system. `check` found no problem, and the file was never replaced.

**Cause.** `DiskCheck.passes` gave false for a wrong checksum and for a file system without direct reads alike, and `FileStore.verify` then asked the cached pages.

**Fix.** The check has three results, and only "unknown" goes to the cache. A file that has failed must pass both on the disk and in the cache before it counts again; otherwise the next ordinary `open` would have cleared it.

An error in a direct read counts against the file only once another file of that folder has passed. Some file systems accept the flag and fail every read, and there all files would have counted as damaged.

**Script.** Exit 1 before, 0 after. A first run after the fix could not start its nodes in time on a crowded machine.
