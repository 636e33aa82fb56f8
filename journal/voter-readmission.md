# Re-admitting a voter

## The problem

Raft assumes that a disk never forgets. In the trials that preceded this design, a Ratis voter restarted from an old folder voted with a lagging one, and ten acknowledged writes vanished. A node cannot tell that this has happened to it.

## Options

| option | why not |
| --- | --- |
| resume the old log, and withhold votes until caught up | it has also forgotten which term it promised, so it could acknowledge a deposed leader's entries |
| detect the rollback by a counter kept elsewhere | "elsewhere" is the other voters, who may be down too, and the counter would have to move with every entry |
| copy the leader's Raft folder before starting | the folder changes while it is copied |
| **never resume: every start is a new, empty member** | chosen |

Only the last was built. One path serves a clean restart, an empty disk, an old disk and a failed log, so the dangerous cases run the code that every restart runs. The leader invites each voter, sees a new id and swaps it in, which took about 0.5 s with a small catalog.

## When the majority is gone

New members need a leader, so a restart of everything needs another step. The first voter freezes all voters, and each reads its old log without starting it. The most complete log, by Raft's own rule, is applied to its end and becomes the first snapshot of a new group. Its last entries may never have been committed, which is safe: their senders were told nothing, or "unknown". Founding a cluster is the same step with one voter and a fresh state. Eight nodes were serving 2 s after the new group formed.

The cost is availability. Plain Raft resumes with any two of three; this waits for the third, or for `--recover`. The two might be just the old one and the lagging one, as `VoterFaultsTest` arranges.

## What went wrong

- **Dropping a lost voter with no node to replace it.** Two live voters of two bear as much as two of three, and a cold start need not wait for the dead one, so it looked free. The first seeded run of 90 faults hung on it. The third node came back, and the next fault hit before it had been admitted again. It now keeps its place for ten minutes.
- **A full disk that still takes a seat.** I made a leader's writes fail with a file size limit. The others took over, but it was never replaced. It could create an empty log, so it answered every invitation, and each attempt to admit it took 6 s to fail. A voter now counts as silent until its seat is a member, and it was replaced within 30 s.
- **Serving too early.** A restarted voter could report ready while the leader still held its dead id, so the next fault would have been the second. It now waits until it has applied its own admission.
- **Regrouping an overloaded group.** With 14 nodes and the fault harness on three cores, calls took seconds, and no leader outlived an election timeout of 1.6 s. After 6 s without one the first voter formed a new group, which restarted Ratis on all five, and it did so about every 13 s for minutes. Queries never wait for an election, so short timeouts bought nothing: they are now 2 to 4 s, and a group whose majority still has its seats gets 12 s, doubling to 48. Ratis fixes its timeouts when a seat opens, and the first voters are seated while the cluster is small, so small clusters pay too.
- **Listening for 0.7 s before founding.** A wiped founder with no seeds learns of its cluster only by being called. On two busy cores the call came too late, and it founded another. It now listens for 6 s, which is still a guess and not a proof.

Just after 0e4ee57, `RandomFaultsTest` with 8 seeds of 15 faults each (kills of one, two or all nodes, wipes, rollbacks and isolation, on 3 to 6 nodes in one process) had no stale read, and all nodes ended with equal states.
