# Migrating from 0.1.0

## The problem

Edits, exact marks, sections and packed regions changed the layout of every kind of file but the directories. Some of it cannot be converted file by file: an edit takes the place of a piece of dictionary, so offsets move, and marks and suffix entries in other files and on other nodes point at offsets. Users of 0.1.0 have versions and pins to keep, and may no longer have the input files.

## Options

This entry was written afterwards, from the code and its commits. Only the last option was built, so the others have no figures.

| option | against it |
| --- | --- |
| Load the inputs again | It loses earlier versions and pins. |
| Read both formats in queries | Two seeks and two ways to settle a candidate, for good. A family would have pieces and edits for the same variant. |
| A rolling upgrade, which writes the new format once every node reads it | The same, for as long as old files remain. An old gateway would seek without the extra mismatch and undercount in silence, so shards would have to refuse it too. |
| **Stop all nodes, and build every range anew** | No answers until it ends, room for a second copy, and no way back but a backup |

A [purge](purge.md) already builds every range from its own bins, with the ordinary [build](build-table.md). So a migration is that build, from all retained versions instead of the newest, and has the same copies, retries and single commit. The old format needs only two decoders, of text and of regions, in 340 lines. Marks and suffixes are made again, and directories are merged as they are. Family keys do not change, so regions stay in their bins.

`720c77a` first wrote files of format 4 and catalog 2. It came before the new layouts, so that each of those was free to change the format under one number.

## Details that matter

- **The catalog tells the format, not the files.** A `FileRef` of 0.1.0 has none, and one entry swaps all files, so the first one tells for all. A restored backup is migrated by the same test.
- **It makes no version.** Numbers and pins stay, so a result that cites one can still be repeated. The entry starts an epoch, so that all nodes turn to the new files at the same moment.
- **Nothing else touches old files.** Merges and splits wait, and a shard refuses such a file even if it is named. Repair goes on, since it only copies.
- **A node is ready only once its queries get the new state,** which is a little after it has heard of it. That takes one hold on the state at every start, which returns at once, since joining has just waited for the lease.
- **Catalog 2 only adds fields.** It has a number of its own so that 0.1.0 refuses it. The two builds also refuse each other's calls (`6cbdc0d`).
- **New defaults go into the migration's entry.** Reading a missing field as 30 days of retention would have [brought back versions](analyst-features.md) in a replay of the old log.

## What went wrong

The decoder of regions took 24 numbers for a list's far regions where the release wrote 18. Every migration spoiled `nearest`, distant track tests and all later purges. The test had five queries and exact exports, and none looked past a halo; [drawn queries](fault-findings.md#the-fourth-check) on a cluster that the release had written found it. It was fixed in `4bc12af` and `5b46f86`.

## How it is checked

`StoredClusterTest` opens folders and backups that the release wrote, compares each version with the input files, changes them and purges. `MigrationCrashTest` kills one node or all three at four points of the build. Seven more migrations ran on real processes, six of them with nodes killed or wiped.

## What it does not do

- A migrated sample keeps its lower case in its directory, where a new one shares it with its family.
- A track with over 131,072 regions in a sample had no labels, and [gets none](region-bytes.md), since a range is rebuilt alone.
- Its time has not been measured. It is a purge's work, which took 6.6 ns of CPU a base in 0.1.0.
