# A load that fills the disks ends with the name of a Java exception

**State:** fixed

**Test:** `RpcErrorsTest`

An independent model-run tester of the operator's tools noted it. We repeated it on two nodes that shared 70 MB: the load was refused whole, with "java.io.UncheckedIOException: java.io.IOException: No space left on device".

**Cause.** A full disk was put into words only where an HTTP call failed by it. Here it struck in a call between nodes, which passed on the exception's own text.

**Fix.** Both use the same words. The code and the retries are as they were. The test failed before.
