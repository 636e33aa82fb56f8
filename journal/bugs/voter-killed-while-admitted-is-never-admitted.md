# A voter that dies while it is admitted blocks every later admission

**State:** fixed

**Test:** `VoterFaultsTest.voterThatDiesWhileItIsAdmittedIsAdmittedAgainAmidCommands`

An independent model-run tester of the core killed a voter as the leader's snapshot reached it. While retags went on, it had no vote two minutes later.

**Cause.** Ratis 3.3.0 gives up on a new member only when its leader has had no event for a while, as `javap` of `LeaderStateImpl` confirms. Until then it refuses other changes of members.

**Fix.** The leader keeps asking the new seat while it waits. If that is gone four times in a row, 5 s apart, it steps down, which ends the change. A seat that is only slow has no deadline.

**Script.** It was not run again before the fix. After it, it still exits with 1, in one run: its first check looks for the admission in the old leader's log, and that node has stepped down. Its second check, which failed for the finder, holds: with another of the three nodes down a change took 2 s, which needs the restarted voter's vote.

**Cost.** One election.

**Left.** `status` lists the catalog's voters, not Raft's members, so it is clean for those 20 s.
