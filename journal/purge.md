# Purge

## The problem

When consent is withdrawn, a sample's private variants must leave every disk. Its spans and regions are easy: a merge drops them. But its private text lies in append-only dictionaries, between stretches that others use, and suffix entries repeat 24 bases and more of it in ranges all over the cluster. Other samples' spans may even run through text that only the removed sample caused to be stored.

## Options

Only the third was built; the others were set aside on paper.

1. **Blank the unused stretches** and keep all offsets. Each suffix entry that overlaps a stretch must be found and dropped without losing a match that starts beside it. The holes would still show where the sample had private variants, and how long they were.
2. **Rebuild only the sample's families, under new keys**, as first designed. A genome has a bin in nearly every family of its species, so that is nearly everything. Every other sample's directory and regions would need the new keys too.
3. **Tile every range again** from the bins that remain, with the ordinary build, and replace all files of both indexes in one commit. Keys stay the same, so directories and regions are merely merged.

The third has no logic of its own to get wrong, and it gives the strongest check we could think of. `PurgeTest` shows that the bin ranges' files after a purge are byte for byte those of a cluster that never had the sample, and that the suffix array has the same number of entries. Since genomes are [cut by a shared table](landmarks.md#what-it-costs), that holds only for a sample that taught the table nothing. A purge costs a tiling of the whole cohort, and every earlier version. These are single runs, with three nodes on three cores of a busy machine:

| cohort | wait, s | CPU, s |
| --- | --- | --- |
| 7 samples of 2 Mb | 32 | 10 |
| 67 of 50 Mb, and 6 million more regions | 46 | 44 |
| 399 of 50 Mb | 70 | 132 |

A small purge is all waiting, since clean-up alone takes 15 to 35 s. The last took 6.6 ns of CPU a base, under half of what the nodes had spent on loading the same samples (304 s). At that rate 9,000 such genomes would take 3,000 CPU seconds, spread over the cluster.

## What verification can honestly say

We first meant each node to search its files for the ids of removed samples. That would pass wrongly: once a merge has dropped the spans, the private text is still there and carries no id. So the catalog counts the samples removed since the last purge, and verification asks two things: that the count is zero, and that every node answers and has no file that the catalog does not name.

"No unnamed file" is never true while loads and merges run. Each node therefore lists its files once, and waits for just those to be named or deleted. The purge must also give up its own pin before it waits, or it would keep the old files alive itself.

A removal that commits during a purge makes the purge start again. Builders read the sample set at different moments, so the commit would otherwise zero the count while some ranges still held the sample.

## Names in the Raft logs

The commands that loaded a sample hold its name, tags and attributes. We hoped that a snapshot after the purge would end that. It does not. On three voters, a sample was committed and then dropped from the state, and their folders were searched for its name:

| after | the name is in |
| --- | --- |
| it left the state | the open log segment and both retained snapshots |
| 512, 1,024 and 1,536 more commands, each with its snapshots | the open segment, which Ratis does not delete before it has reached 4 MB and been closed |
| then a rolling restart | nothing |
| a rolling restart with no snapshot since the name left | a closed segment on every voter, since the leader sends a new member its log |
| then a restart of everything | nothing: the new group starts from a snapshot of the present state |

To do it without a restart takes a forced snapshot, and a way to end the open segment:

| option | verdict |
| --- | --- |
| a new seat for each voter in turn | lowers the catalog's tolerance of faults at every purge |
| a segment for each entry | adds a file and a sync of its folder to every command |
| encrypt records, and destroy the key | the key needs the same erasure |
| **a filler as long as a segment, then a snapshot** | chosen: only public calls of Ratis, and nobody loses a seat |

The catalog refuses a filler, so it never reaches nodes that do not vote. Segments shrank from 4 MB to 1, and one snapshot is kept in place of two; nothing ever read the older. Each voter does this by itself when it sees a purge, so one that was down or cut off needs no second `purge`. Verification does not trust the procedure: it reads the snapshots and segments, and looks for a record from before the purge. Two more places turned up on the way. A node that had voted, and restarted as a plain node, kept its old logs for ever. And one refusal quoted a sample's name, which receipts would have kept for 32,768 commands.

## What counts as a loss

The count first covered only samples whose text had ended, so a purge after `amend --replace` did nothing and said that all was gone. It now covers any record that lacks a track, tag or attribute of the one before. A backup says whether its source had anything to purge; if it cannot tell, the restored cluster assumes so.
