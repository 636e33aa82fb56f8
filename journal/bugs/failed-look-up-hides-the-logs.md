# A failed look-up of a voter's logs is taken for having none

**State:** fixed

**Test:** `SeatFoldersTest.folderThatCannotBeLookedUpIsNotTakenForEmpty`

An independent model-run tester of the fixes read it in the code. Nobody has seen it on a real node.

**Cause.** `Files.isDirectory` also says no when the disk fails. A voter then reported that it had no log. A lone one would have gone on from its saved state, which can lag, and a purge would have taken it for clean.

**Fix.** Only a folder that is surely absent counts as empty. Any other failure is thrown, so the voter is awaited.

**A try that showed nothing.** Our first test ran a real node whose folder of logs could not be looked up for eight seconds. It passed without the fix, since the same fault kept the node from making a new log, and the next try saw the old one. The harm needs a fault that ends between those two steps. So the test asks `SeatFolders` itself, and failed before.

The same reader named `NodeFolder`. There a failed look-up has the same outcome as a failed read, and neither the identity nor the saved state is relied on.
