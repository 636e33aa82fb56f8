# `purge` exits with 0 while nodes still map the old files

**State:** fixed

**Test:** `MappingsTest.youngMappingsEndUnderTheCollectorThatNodesUse`, `WarmFilesTest.letsGoOfADeletedFileWhenAsked`

An independent model-run tester of the core looked at `/proc/PID/maps` after a purge, with no fault. Of 12.2 MB of deleted files, 11.6 were still mapped, and so kept their space and their content.

**Causes.** A mapping ends when the collector finds it, and the purge asked for one collection. Nodes run it concurrently, and that kind takes whatever is young for alive. The existing test passed because the tests' JVM makes a full collection. Also, `WarmFiles` kept the files that queries had read.

**Fix.** The purge collects until the system lists no deleted mapping under the node's folder, at most eight times. `WarmFiles` lets go of deleted files first. The new test runs a child process with the nodes' own options.

**Ways that were weighed.** Cutting a file to no bytes before deleting it needs no collector, but would also empty the links that a node sets aside when the catalog loses a version. Failing the purge while a mapping is left would be stricter, but one reference that we have overlooked would then fail every purge until a restart.
