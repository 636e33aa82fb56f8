# Faults on separate machines

## Why

Processes on one machine close their sockets when they die, and a partition between namespaces heals
in a kernel that both sides share. A machine that loses power says nothing.

## The run

Four clusters of five one-core machines ran side by side, with TLS, 1 MB ranges and 512-base bins. A
client machine ran `scripts/faults watch` against each (seeds 7101 to 7104). A seeded schedule struck
every 5 or 6 s, each blow hitting all or most of the clusters. Counted once for each cluster hit, that
was 227 faults:

| fault | count |
| --- | --- |
| partition of one or two nodes from the rest, two-way or one-way, 3 to 5 s | 100 |
| power loss that drops unsynced writes, and restart after 1 s | 73 |
| pause of one or two nodes, 2 to 4 s | 54 |

A node needs some 15 s to start on one core, so faults overlapped, and a node often lost power again
while starting.

## First result: right answers, but two clusters never recovered

At commit 9ac787d, 195,289 answers were compared and none was wrong. But two of the four clusters
broke the recovery rule. One had stayed at version 3 for seven minutes, while queries went on as usual.

Every node was ready and the catalog saw all as up. Yet two nodes could not call a third. On the
caller, `ss` showed an established connection with 3,762 bytes sent, 2,360 received and nothing for
514 s; the other end had no such connection. That is a finished TLS handshake and no more. gRPC then
waits for the server's first HTTP/2 frame with no time limit, and sends nothing, so no reset ever
came. Keep-alive does not run on a connection without calls, and our own reconnection looked only at
channels that were ready or had failed. The window is wide because a cold JVM on one core is slow to
check a client's certificate.

The first guess was a node whose threads were stuck; a thread dump showed it idle. Queries hid the
fault, as they should: pings went unanswered and other replicas were asked. Builds and merges wait for
as long as the catalog says that the node is up, and it was.

`Peers` now restarts any channel that has been connecting for 10 s, and `StalledHandshakeTest` covers
it. Pinging idle connections would also have drawn the reset, but costs traffic between all pairs.

## Second result

The same seeds and the same schedule at commit a87e07e: all four clusters kept every rule. 151,095
answers were compared and none was wrong. They made 247 changes and 30 purges on the way.

Hangs of this kind depend on timing, so the clean run does not prove the fix; the test does that.

## After groups, relays and checks on read

At `ccd491c`, clusters of 15, 5 and 5 machines ran side by side (seed 8211); the first is large enough
for relays. A new schedule gave 86 faults, counted as above: 60 partitions of up to 8 s, 20 power losses
and 6 pauses. All three kept every rule. 186,874 answers were compared and none was wrong, through 280
changes and 22 purges. The 15 made only 28 of those changes, since a commit there waits out a longer lease.
