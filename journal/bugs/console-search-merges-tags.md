# A search for `male` found the female samples

**State:** fixed

**Test:** `e2e/console-tls.test.js`: "a search takes no tag for a part of another, or for one of another case"

A review of the console in a browser found it at `bdbe2ca`.

**Cause.** A term that was nobody's tag was looked for as a substring of every cell, tags included. Everything was put in lower case first, which also merged `Lung` and `lung`.

**Fix.** A tag matches only whole. Another case is accepted only if exactly one tag fits. Other terms must begin a word in the name, a track or an attribute, so the attribute `sex=female` is not found by `male` either.

At `bdbe2ca` the test's `lung, male` found two samples.

**Cost.** Half a tag finds nothing, and the numeric columns are no longer searched.
