# Refusing overload early

## The problem

Past its peak a cluster of 100 kept requests waiting 5 s and gave no 429. A node refused only once 96 of a user's queries were running, and a client with 4,000 connections has 40 to each. And the queue was at the shards, where the gateway did not look.

## The signal

A shard says how long a call's work took. The gateway takes the rest of the step's time, less the least round trip that it has seen, as queueing. A shard's own measure of its queue was considered, but on one core much of the wait is in sockets that its network thread has yet to read.

## The control

| option | judged |
| --- | --- |
| shards refuse | One refusal in ten leaves 3% of 32-call queries whole. |
| refuse at random, by each node's last reported delay | A gateway of 400 hears from a given node about once a second, and a queue at three times the peak grows 2 s in that time. Not built. |
| a fixed number of places | Right when all nodes are gateways, and too few when one is, or over a long link. |
| **a window of places that narrows with queueing** | It needs only the gateway's own queries, and what is admitted is never dropped. |

One window is not enough. Light calls pass repeats on the shards, so the queue consists of repeats alone: with 16 in flight on a gateway that answers 50 a second, repeats would take 10 s while the mean looked fine. So they have a lane and a window of their own.

In the simulation, with 100 nodes to a copy:

| | offered, of the peak | answered, of the peak | p99, ms |
| --- | --- | --- | --- |
| a queue counts as overload after 2 s, and after 100 repeats on that node | 2.6 | 1.9 | 10,700 |
| also once queueing is twice the target: the first 4 s | 3 | 2.2 | 2,100 |
| … the next 4 s | 3 | 2.8 | 306 |

The first row had 400 nodes and the others 200. More is answered than at the peak because repeats, which are most of the work, are refused first: 88% of them, against 4% of the rest. That is the price.

The first rule for many users at once counted everything in the lane. The fault harness's flood then gave another user six 429s, from the backlog that the flooder had built before the queue counted as standing. Each user now counts only up to a limit, and whoever is not sending most of the requests is spared.

## A queue that admission could not see

A node that holds all that a query needs answers it without ever waiting. The queue then forms for the carriers of the virtual threads, and the lane is never full. So the window also narrows while threads wait for a carrier, which moves them into the lane. One node on one core of a crowded machine, 1,000 connections, one run each:

| offered a second | without: answered, p99 | with |
| --- | --- | --- |
| 2,000 | 2,000, 53 ms | 2,000, 34 ms |
| 3,000 | 2,499, 1,174 ms | 1,960, 173 ms |
| 6,000 | 1,430, 2,566 ms | 874, 1,036 ms |

Answers fall because a refusal costs about 130 µs there, and a census 400. In a profile at 7,000 a second, writing and reading the sockets was 26% of the core, and the exception and its JSON 5%. **So 90% of the peak at three times the peak is out of reach wherever a refusal costs over a twentieth of a census**, unless refusals are delayed.

## Against the release

`experiments/admission/pinned.sh` on a quiet machine: four nodes on a core each, 1,000 genomes of 10 Mb, 2,000 connections, 35 to 75 s after a start with no cache of compiled code. Three runs each of `a5d4f34` and `5bc48fb`, in turn. Both peak near 5,400 a second there.

| offered | release: answered | p99, ms | p99 of a 429 | now: answered | p99, ms | p99 of a 429 |
| --- | --- | --- | --- | --- | --- | --- |
| 5,000 | all | 55 to 190 | | all | 76 to 120 | |
| 7,000 | 5,044 to 5,810 | 540 to 638 | 92 to 131 | 4,254 to 5,440 | 69 to 244 | 15 to 101 |
| 9,000 | 5,134 to 5,315 | 611 to 665 | 121 to 236 | 5,373 to 6,275 | 90 to 107 | 20 to 36 |
| 21,000 | 3,305 to 6,198 | 1,626 to 2,113 | 871 to 1,628 | 3,937 to 4,617 | 133 to 144 | 38 to 52 |

At nearly four times the peak, 73 to 85% of it is answered. The release's counts include what it answered late, after the step had ended. At 7,000 we answered fewer than it did. The window's floor was then four places a core, which may have left a core idle while queries waited for other nodes. It is now eight; that was not measured again.

With inlining and huge pages (`ba6d484`), the same nodes answer 7,335 to 9,000 of 9,000 a second, and the release 4,814 to 5,667. At 21,000 they answered 2,477, 3,037 and 5,906, which is 28 to 72% of each run's best, and **less than before in two runs**. The release also fell, to 2,221 to 2,785, so the new generator probably delivers more of the flood. We did not profile it.

## One user's scans

Sixteen `avg(score)` scans on four pinned nodes of a crowded machine made 58 of another user's 3,000 censuses get 429. So heavy queries now rest while light ones on their node average over 10 ms.

| p99 of censuses beside 16 scans, ms | release | without rests | with |
| --- | --- | --- | --- |
| the quiet machine above, three runs | 58 to 70 | 38 to 44 | 35 to 43 |
| a crowded machine, one run | | 76 | 85, and 40% fewer scans |
| 36 one-core machines, one run | | | 99 |

On the quiet machine the rests seem never to begin, and the crowded one showed no gain, so we removed them (`1ae0f75`). **That was wrong, and they are back.** Two separate runs on a crowded machine differ by more than the effect. So a trial build switched the rests on and off every 3 s within one run of 60 s, beside 16 scans:

| 8,100 censuses each | p50 | p90 | p99, ms | refused |
| --- | --- | --- | --- | --- |
| first run: with, without | 8, 13 | 36, 49 | 104, 154 | 27, 27 |
| second run | 6, 8 | 30, 42 | 72, 246 | 0, 18 |

The runs on 400 machines had no rests. There light queries always average over 10 ms, so a gateway under traffic gives its heavy ones a quarter of its core. Scans themselves finish 30% fewer than in the release, with or without rests; we did not find out why.

## On separate machines

36 one-core machines answered 8,000 a second with a p99 of 392 ms. At 10,000 and more, over 4,000 connections from one machine, they answered 6,300 to 6,600 and refused the rest of what was sent, but censuses were seconds late. That run shows little: the client was saturated, and the nodes still counted as cold, which then lasted 10,000 queries. It is now 3,000, and fewer in a large cluster. On 400 machines the windows were not enough: see [wide steps](wide-steps.md#three-ways-to-collapse).
