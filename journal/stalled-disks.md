# Going round a stalled disk

## The problem

A node whose writes hang still answers pings. In the fault harness (seed 4305, five nodes, only hung and stalling disks) every load waited for the whole of each 22 s stall, and one that met two stalls and a hang took 60 s, against a limit of 45.

The logs and the code showed five waits:

- an upload to that node;
- a task on it, or a pull from it, which a race cannot win when all tasks need that pull;
- the build's turn, when that node directs;
- the catalog, when that node leads, since Ratis commits nothing that the leader has not synced;
- the acknowledgement, which waited up to 15 s, twice, for holders to delete their uploads. That is the likely cause of the delay after the commit that [the fourth check](fault-findings.md) could not explain.

## Options

| | verdict |
| --- | --- |
| End the node sooner than after 25 s | A disk may come back, and a restart costs its cache and its uploads. |
| A time limit or a race for each of the five | An upload or a task may rightly take minutes. |
| The node plays dead altogether | Least code, but a hiccup of shared storage would then stop queries too. |
| **The node says that it has stalled, and only changes heed it** | Chosen. |

A node says so once its probe has waited 4 s while those of two other nodes have not waited at all. Without the second condition, a cluster on one slow disk would abandon its uploads at every large write. Senders see a header on `/health`, which they poll anyway. Nodes ask those that they have waited 2 s for, and treat a stalled one as silent. A stalled leader sends no Raft messages, which brings an election.

## What each step gained

The same seed, 240 s of faults, on a crowded machine, one run each:

| | longest change, s |
| --- | --- |
| before | 60 |
| the above, and no more than 2 s for the deleting | 37 |
| the node's chores on platform threads | 18 |

In the second run one hung node was never reported. We infer that dozens of pulls and deletions had blocked all 16 carriers of virtual threads in the file system, so that the chore which judges the disk never ran. The longest waits that remain are those with a stalled leader: 4 s to judge, an election, and calls that time out.

Three nodes with seed 4411, and kills, power losses, pauses and full disks besides, kept every promise too.

A purge still waits for a stalled node, since it must see that node's files gone.

## A coordinator that looked silent

At full size a coordinator with 400 open orders pinged each callee twice a second, and logged that it was itself out of reach. It now pings about 100 callees a second in turn, so a paused node among 400 is noticed up to 4 s later, unless queries have made it suspect. A pull also asks a silent holder once more if it is back within 3 s, since one call of several hundred used to fail the whole task. Neither has been measured by itself.
