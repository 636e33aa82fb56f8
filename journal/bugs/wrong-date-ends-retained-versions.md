# One change through a node with a wrong date ends retained versions

**State:** fixed

**Test:** `VoterFaultsTest.wrongDateOnOneNodeEndsNoVersion`, `CatalogStateTest.versionsAgeByTheEarliestDateThatTheVotersAllow`

An independent model-run tester of durability set one node's date 40 days back or ahead for one change. All but the newest ten versions ended.

**Cause.** A command carried its sender's date, and retention believed it.

**Fix.** Voters tell their dates with their forecasts. A command carries two: one that most voters' dates do not exceed, which dates the version, and one that most have reached, by which versions age. One median would not do for two voters, or for two heard of three, where either may be the wrong one.

**Script.** It exited with 1 before, in both directions, and with 0 after.

**Cost.** A field in the command, and one in the voters' replies.

**Left.** If most voters' dates are wrong, or that of a single node, nothing in the cluster tells that from time that has passed.
