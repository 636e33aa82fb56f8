# A voter forgets who the members are, and never counts itself admitted

**State:** fixed

**Test:** `SeatTest.entriesThatReplaceADeposedLeadersStillSayWhoTheMembersAre`

An independent model-run tester who kept a record under faults saw it once. After a restart of all nodes, two of them with emptied catalog folders, `status` said for 140 s that a voter had yet to get its vote back. We repeated such restarts on crowded cores, and met it in one round of eighteen.

An independent model-run tester of the operator's tools found it apart, in 6 of about 50 plain restarts on crowded cores, and traced the same cause from a heap dump. `restart` then never began, and `purge` always failed. A tester of the core met it too.

**Wrong guesses.** We suspected the emptied folders, or the new line of `status` itself. Then a stack dump showed the leader inside a call to that voter, which looked like a hang and was chance. The three logs were the same byte for byte. The clue was the voter's `raft-meta`: term 2, and no vote in it. So a first leader had been deposed at once.

**Cause.** It is in Ratis 3.3.0. A follower first notes the members that new entries name, and then appends the entries. If they replace those of a deposed leader, the truncation removes every configuration from that index on, the new ones too. The follower falls back to an older one. Here that was the group's first, which has no index, so `Seat.isAdmitted` stayed false until the next election. Such a voter kept its earlier logs and no spare room, and `status --wait` failed. Had the entries also changed the members, it would have voted among the old ones.

**Fix.** `Transport` delivers entries that name members twice, the first time without a commit index. The second delivery replaces nothing, and so the members stay. The test plays both leaders to a real seat; before the fix the seat listed the old members.

**Not chosen.** Letting `isAdmitted` accept the first configuration would have mended `status`, and left the wrong members.

**Cost.** One more call within the node at each election and change of members.
