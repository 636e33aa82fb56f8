# `--recover` uses a version's number again if a log is damaged in the middle

**State:** open

**Test:** none yet

An independent model-run tester of the fixes found it, in two runs of two. Of three voters one lagged, one was lost, and the third had a bad byte in its log and another in its saved state. The cluster resumed at version 1 without the leap, and made a second version 2.

**Cause, by reading.** `SeatFolders.read` gives the shortened log without saying that it lacks anything, so `Regrouping` counts that voter as sound. The node's note `version-seen` knows of a later version, but a recovery does not read it. No fix was tried.

**Seen beside it.** Two nodes without a vote that were both given `--recover` at the same moment each resumed alone, and in one run of two stayed apart. They freeze no node in common. The manual says to give the flag to one.
