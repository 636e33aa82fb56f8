# A voter that returns under another name is never replaced

**State:** fixed

**Test:** `VoterFaultsTest.voterThatReturnsUnderAnotherNameVotesUnderThat`

An independent model-run tester of the operator's tools restarted one of three nodes as `localhost`. Two nodes voted from then on, and `status` was clean.

**Cause.** The old name still led to the process, which answered invitations with a seat of its new name. The leader took that in and threw it out again, without end.

**Fix.** A seat of another name is no answer. A voter that is no longer a listed node is dropped at once, and until then `status` names it.

**Script.** It exited with 1 before, and with 0 after.

**Left.** Voters must still keep their names across a restart of everything.
