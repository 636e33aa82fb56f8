# Merges, splits and clean-up without a coordinator

## Merges

A seek pays for every run of a range, so runs must be few. But a one-sample load must not rewrite a large file. The rule is one comparison: a file is merged with all smaller ones once they add up to its size. Sizes then at least double from file to file. In `MergePolicyTest`, 1,000 batches of 1 KiB to 2 MiB never leave more than 12 files, and the average byte is rewritten no more than ten times.

One ratio cannot suit both a cluster that is loading and one that is being read, so ten quiet seconds lower the threshold to an eighth. On five nodes with 1.5 MB ranges, 150 loads back to back left at most 12 files in a range at any look, over four kinds. Fifteen seconds after the last, every range had one file of each kind.

With hundreds of replicas, copying a merge costs more than making it; [placement](placement.md#many-replicas) has the figures.

Merges first slept between writes while queries were running (commit a23141c). That needed a hook in the file store and guessed at the load. A low thread priority leaves it to the system's scheduler, and the hook was removed. The two were not timed against each other.

## Splits

A build cuts its output by the ranges it started with, so the catalog refuses a split during one. With several loaders there is never a gap. Holding the build's turn for a whole split would stop loads for as long as it takes, and ranges grow evenly, so all of them fall due together.

So a split writes and copies its halves beforehand. When a build ends, it cuts only the files that the build added, and tries to commit. After two misses it takes a turn, for that last small step alone. Under steady loads that was not enough; see [the gap that builds now leave](build-table.md#splits-and-merges).

## Clean-up

Deleting is the one step that cannot be undone, and a file's absence from the catalog proves nothing:

1. a query may be reading an older state;
2. a merge may have copied the file here, and be about to commit;
3. that commit may have timed out, and arrive minutes later;
4. this node's catalog may be old;
5. files are named by content, so a retried build writes the very file that was about to be deleted.

Pins settle the first. For the rest there were three options.

| option | flaw |
| --- | --- |
| Delete after a grace period | A merger that is paused for longer wakes up and names a holder that has deleted the file. The catalog then counts a copy that does not exist. |
| Register every merge and move, as builds are | Two more catalog entries for each, sent to every node, and someone must end those of dead nodes. |
| **Claims and one fence** | Now and then it refuses a slow but healthy command. |

A node becomes a holder only by being asked to fetch the files, even if it has them. The request carries a catalog index, the claim, and so does the command. The catalog refuses a command whose claim is below its fence. A node deletes a file only once the fence is above every claim on it, and raises the fence itself if nobody else has. One entry frees the garbage of all nodes. The clock only decides when, so a wrong clock or an old catalog delays a deletion and never causes one. Claims need no disk, because the catalog counts no holder from before a restart.

The first design deleted as soon as the fence and the oldest pin had passed the claim. Working through it showed a hole: a file can be committed and merged away between two sweeps, so a query can pin it at an index later than any that the sweeper knows of. Hence the seal. Only once no command can bring the file back is the index noted that pins must pass.

`CrashTest` stops a node at every call and on both sides of every catalog entry, for merge, split, move, drop and clean-up. It also holds each kind of command back until clean-up has deleted its files, and expects a refusal.

## Deleted is not freed

After the 150 loads above, `du` showed 29 MB on a node, but 357 of its 469 mappings were of deleted files. A mapping lasts until the garbage collector drops it, and with a nearly empty heap old objects are never collected. Closing mappings by hand would need every reader to count references, where a mistake breaks a running query. Instead, clean-up asks for a concurrent collection once it has deleted 256 MiB.

## Mappings run out before bytes do

Counting bytes was not enough. In a fault run (seed 82008) a sound node's JVM crashed with 65,532 mappings, at Linux's default limit. Its 6,781 files had 41,555 of them, and 6,792 deleted files had 23,073. Each check and scrub mapped every file anew, queries mapped it twice more, and small files never added up to 256 MiB.

The files were many because the harness splits ranges at 500 kB, 1/500 of the default. That gives hundreds of ranges, each load adds up to four files to each, and faults hold up merges and clean-up. A node with 58 GB, the estimate for 100,000 genomes, also has hundreds of ranges, so a burst of small loads could do the same to it. With the 6 GB of 9,000 genomes it has a few dozen.

| option | verdict |
| --- | --- |
| Only tell operators to raise the limit | The leak would reach any limit. |
| Close mappings by hand | Still needs every reader to count references. |
| Share a file's two mappings among all readers and checks | Chosen. A check maps anew only if the time, size or inode has changed. |
| Collect when the count has grown by 4,096 | Chosen. A thread of its own waits for the concurrent cycle. |
| Refuse loads above a quarter of the limit in files, and mappings above seven eighths | Chosen, since no collection helps with live files. A refused mapping is an I/O error: as `UNAVAILABLE`, the scrub would take the file for lost and give up the replica. |

The same shape with seed 92001, at `cc63904`, with `/proc/PID/maps` read every 3 s:

| | before, at the crash | after, the most in the run |
| --- | --- | --- |
| files mapped and on disk | 6,781 | 16,405 |
| mappings for each | 6.1 | 2.0 |
| all mappings | 65,532 | 39,808 |

No node crashed and no answer was wrong. The run still broke one rule: a query failed as `INTERNAL` with gRPC's "Resolution is pending" while a node was killed. The 64 requested collections began with a pause of 21 ms at the median and 47 ms at most, against 17 and 54 ms for ordinary ones. The remark pauses of all 89 concurrent cycles took 41 ms at the median and 124 ms at most, with five nodes and the harness on eight cores.

That run showed two gaps. When it ended, a node had 609 files and 37,919 mappings of deleted ones, since a count that does not grow starts no collection. So clean-up now counts each deleted file as at least 128 KiB. And a crowded node's `OVERLOADED` would have made the client retry without end, so the load now fails as `UNAVAILABLE`.
