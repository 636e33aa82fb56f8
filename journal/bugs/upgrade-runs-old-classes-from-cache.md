# After an upgrade in place, the launcher runs the old release's classes

**State:** fixed

**Test:** `e2e/release.test.js`

An independent model-run tester of the operator's tools found it by reading, and showed it with the releases' launchers around a stand-in jar. We then showed it on the real ones. 0.3.0 was unpacked over 0.2.0, with the manual's own command, after 0.2.0 had made its ahead-of-time cache. `--version` then printed the old number.

**Cause.** The cache's folder was named after the JDK alone. We trusted the JVM to refuse a cache of other jars, and even gave the jars a fixed date so that it would not. Temurin 25.0.3 took the old cache for a jar of another size and date. Each class in the cache was then the old release's, and only the others were new. A checkout was safe, since each build has a folder of its own.

**Why it stayed hidden.** Making a cache takes three CPU minutes, so we told every tester to turn it off, and ran every upgrade from a fresh folder. The one test that makes a cache never upgraded.

**Fix.** The folder's name now has a checksum of the jar too. The jar's manifest names each library with its version, so that covers them. Nothing rests on the JVM's check.

**Cost.** Each start reads the jar of 5 MB once more, which took 8 ms. An old cache of 170 MB stays until it is deleted.

**Not chosen.** Deleting old caches would take them from another JDK on the same machine.

The test failed before the fix.
