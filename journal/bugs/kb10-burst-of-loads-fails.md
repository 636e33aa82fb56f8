# A burst of small loads fails on the number of files

**State:** fixed

**Test:** `MappingsTest.loadIsToldToWaitForAsLongAsTheFilesGetFewer`

Admitted in the manual.

**Cause.** A node with too many files refuses to build. That may last, so the refusal became `UNAVAILABLE`, which the command line bears for only a minute, even while merges and clean-up are removing files.

**Fix.** The node says whether its files have reached a new low within five minutes. While they have, the load gets `OVERLOADED`, which clients wait out.

**Not chosen.** Any change in the number would not do as progress: each failed build brings files that are later cleaned up, so the wait might never end.

**Cost.** A node that is over the limit for good fails a load after six minutes, and no longer after one.
