# Why this catalog

## The problem

A thousand nodes must agree on which files make a version and who holds them. Changes are rare: a load every few seconds, and bursts of merges or joins. Reads come with every query. There is to be no other server to install, and one voter's disk may come back empty or old.

## The choice

One immutable value, changed only by commands, with `state.apply(command)` a pure function. Up to five nodes order the commands with Apache Ratis. Every node applies them to its own copy.

| option | verdict |
| --- | --- |
| etcd or ZooKeeper | a second server to install and secure; not tried |
| every node a Raft listener | the leader would send each load's command 1,000 times; not tried |
| sending whole states | 20 MB at full size, against 1.25 MB for a load's command and under 1 KB for a merge's |
| Ratis with its own gRPC transport | a second port, set of threads and TLS set-up, and another way to authenticate; not tried |
| **Ratis over the node's one port** | its transport is an interface of four calls. One secret and one certificate cover all traffic, and a test can cut any link |

Other nodes fetch commands from whichever voter or [relay](version-reads.md#relays) first tells of them. There was a separate tree with eight children a node, but a paused parent cost a whole renewal to notice, and the node that has just answered is known to be alive and connected. They apply the same function, so there is no second format for differences, and what a command leaves alone keeps its identity for caches.

Smaller decisions:

- **A node's name is its address**, so the network layer needs no catalog and errors are readable. A random number in its folder stops a moved disk from counting as two copies, and another drawn at each start voids copies made before a restart.
- **Repeats are caught by command id, refusals included.** Making each command harmless to repeat is not enough. A first try can be delayed, a second refused, the files deleted, and the first then succeed.
- **Two nodes have two voters.** With one, losing that folder would lose acknowledged versions although both nodes hold the data. The price is that either node stops the catalog while it is down.

## What a command costs

`CatalogScale` in `experiments/catalog-scale`: 1,000 nodes, 5,000 ranges of 20 files, 100,000 samples. Medians of 101, on a machine with a load of about 90 on 32 cores.

| work | ms |
| --- | --- |
| a join | 0.17 |
| a merge | 0.15 |
| a load of 200 samples that adds four files to every range | 76 |
| encoding the whole state | 100 |

Plain copied lists were enough; persistent trees would save a tenth of a millisecond.

## A thousand nodes starting at once

An earlier form of the same experiment's `Crowd` starts many catalogs in one process, with real sockets and folders but four network threads among them all, so it is harsher than real machines. There is no TLS. The machine was shared.

400 nodes joined in 20 s, and I took the matter for settled. 1,000 had not joined after 200 s, twice. From the logs and the code I found four things that fed each other, and changed them together, so I do not know each one's share:

| cause | change |
| --- | --- |
| a join timed out after a fixed 2 s, and each retry was another log entry | pauses and timeouts grow with the time waited; a repeat attaches to the first try |
| a heartbeat that timed out opened a new connection | longer timeouts, and a sixth of the heartbeats, until a node has joined |
| nodes waiting to serve asked for leases as urgently as a query does | they wait for the regular heartbeat |
| the tree was ordered by name, so each join moved most parents | it is ordered by seniority |

| nodes | commit | all serving | a load's commit, to its acknowledgement |
| --- | --- | --- | --- |
| 400 | just before 5081a5d | 20 s | 1.9 to 2.3 s, of which 1.8 is the [lease](version-reads.md) |
| 1,000 | 5081a5d | not in 200 s | |
| 1,000 | just before 0e4ee57 | 29 s | not measured: the process reached its limit of 20,000 open files |
| 600 | 0e4ee57 | 25 s; 44 s for a restart of all | 3.1 to 3.9 s, of which 2.4 is the lease |

After each of those commits every node read the new version.

Each join was still a connection to the leader, a log entry, and a pass over all nodes and ranges on every node. A node now hands its join to its seed, or after a restart to its relay, which sends what has gathered as one command. Other commands go through the relays too, one by one, since after a load every node may have one. That gives up the command id as a guard against twins, since a retry may go out in another batch. So a join names the index of the node's last join as it saw it, and is void if there has been one since. The figures are under [relays](version-reads.md#relays).

One thing is guarded but unmeasured: hundreds of new nodes may each need a whole state from one seed, so a node that is sending 32 MB names another node to ask.
