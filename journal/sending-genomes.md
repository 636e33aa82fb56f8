# Sending genomes

## The problem

A 3 Gb genome went to a node as 759 MB, was staged there as 822 MB, and went on to the builders as that. On separate one-core machines the pull was three quarters of a build, and a sender's link of 47 MB/s needs 53 minutes for 200 genomes. Yet two of these genomes differ at only some 5 million places.

The targets leave each genome about 25 CPU seconds on its sender, 20 on the cluster before it is tiled, and 210 MB of one sender's link.

## The roofline

Some work cannot be avoided, and the rest should be small beside it. These floors are estimates for one core.

| work | floor |
| --- | --- |
| make or read 3 GB of text, and pack it | about 1.5 s |
| compare 750 MB with a relative | 0.1 s |
| SHA-256 of 750 MB, which the digest of a stored genome is | 0.4 s |
| find landmarks in 94 million words | 0.3 s |
| 5 million differences at 2.5 bytes | 13 MB |

The digest decides the design. It is one SHA-256 over all bases in order, stored samples are known by it, and the cluster must check it. So some one node has to see every base of each genome.

## Options

1. **Whole genomes, two bits a base.** The old way, and still the way for unrelated genomes.
2. **The sender cuts, and codes each bin against its family's text.** The fewest bytes and the least node CPU. But no node would ever see the whole genome, so the cluster would have to trust the digest, the flanks and the gaps. Not built.
3. **One stored reference for the cluster.** A sender would download 750 MB, or keep patients' text on its disk, where a purge cannot reach. Twenty senders on an empty cluster would have to agree on it first. Not built.
4. **Each sender's first genome is its *template*** (kept). Uploading it costs the link what downloading a reference would. Senders need no agreement, and at first a template lived only as long as the uploads that copy from it. "Reference" already names the single-machine oracle, hence the other word.

For the second hop we kept pulling. Pushing bins as they are cut would tie each upload to every range, and a staged genome is now only 25 MB.

## How it works

A delta is a list of steps: copy from the template, add literal bases, jump. The template's reverse complement is the second half of its positions, so inversions need no flag. A substitution takes two bytes.

The coder follows the template while it agrees, then tries a substitution, then shifts of up to 64 bases, and last an index of the 32-mers that have a palindrome in the middle. At first that index left out repeats. A test whose random text happened to repeat every 262,144 bases then found no relative at all, and so would have a diploid assembly. It now keeps each 32-mer's first place.

The node never unpacks a genome to disk. It reads the delta once, 65,536 bases at a time, for the digest and the landmarks, and compares a CRC that the sender took of the bases before coding. A staged bin is a slice of the delta. A builder lists the 512-byte pages of the template that its slices copy, and pulls only those: 840 MB over all ranges, once a build and template. A FASTA upload takes the same path, as a delta of literals.

A purge deletes templates on the nodes. A running sender could bring one back, so a template's receipt names the last purge, and a node refuses it after a newer one. The sender then makes a new template from the batch in hand.

## What each step costs

`experiments/load-speed/StageCosts.java 3000000000 4 whole`: one thread's CPU seconds, on a shared 32-core EPYC machine whose load was 8 before and 26 to 64 after. The ranges cover two runs after, and the second sample of one run before. The text's checksum and the digest were the same before and after.

| a genome of 3 Gb | before | after | from |
| --- | --- | --- | --- |
| draw the variants and make the text | 12.3 | 1.2 to 3.0 | the ancestor stays in the heap, [packed](synthetic-cohort.md#at-3-gb) |
| read, pack, and now also code it | 5.3 | 2.6 to 4.9 | the packer checks letters as it packs them, and lines are not moved together first |
| stage it | 7.8 | 3.5 to 6.1 | no 750 MB written twice; landmarks found without unpredictable branches |
| decode it for the builders | not measured | 0.7 to 1.2 | |
| stage three tracks | 2.2 | 2.0 to 3.0 | no gain that shows: the parser is a tenth of it |
| MB sent, genome and tracks | 759 + 13 | 23 + 13 | 9 of the 23 are lower case, which is not coded |
| MB staged | 822 + 47 | 25 + 42 | |

A fragmented genome of 600 Mb takes 5.2 MB, 13% more a base. Five real *S. aureus* strains, one of them a draft, took 35 to 184 kB against a sixth, where whole they take 700.

Deltas alone (`81735a6` against `096a2aa`), with `measure.sh` on four new nodes of a quiet 32-core machine, three alternating runs. The host was busy in one run of each, listed last, which passed its time limit before the real set. New nodes spend most of their CPU compiling.

| load | seconds before | after | Mb a CPU second before | after |
| --- | --- | --- | --- | --- |
| 64 × 50 Mb | 13.0, 12.0, 15.9 | 11.5, 11.3, 15.2 | 14, 16, 13 | 18, 18, 15 |
| 64 more | 6.6, 6.4, 7.9 | 5.2, 5.4, 7.1 | 36, 39, 32 | 56, 53, 41 |
| 48 fragmented | 11.9, 11.3, 15.6 | 11.2, 11.6, 14.9 | 12, 12, 10 | 14, 13, 11 |
| 8 unrelated × 20 Mb | 9.4, 10.1, 12.8 | 10.5, 12.2, 13.1 | 1.5, 1.5, 1.2 | 1.5, 1.3, 1.2 |
| six *S. aureus* and a yeast | 4.7, 5.2 | 4.8, 5.4 | 0.8, 0.7 | 0.8, 0.7 |

**Unrelated genomes may have lost a tenth to a fifth** in this small batch. The others wait while the first is packed, an eighth or more of each is read twice, and every upload is copied. The wait does not grow with the batch. A second try, with templates on and off on a crowded machine, gave 3.5 to 6.0 s against 3.5 to 4.7 for the upload, before a build of 15 s or more. We accept that for a related cohort's gain.

With three warm nodes and the sender on four cores of a machine whose load was 90 to 130, 400 genomes of 50 Mb took 157 CPU s on the nodes and 55 on the sender, in one run: **94 Mb a CPU second, against a target of 150**. On a node, building was 28%, the compiler 20%, uploads 19%, merges 8% and the network 6%.

### A second try at the CPU

`StageCosts` with 1 Gb genomes, on the same crowded machine, where one program's speed swings twofold. Digests and sizes did not change.

| change | CPU s a Gb | kept |
| --- | --- | --- |
| digest and landmarks in one pass over the delta, and landmarks counted 4,096 at a time | staging 1.03 to 1.23, then 0.88 to 0.93 | yes |
| a track's lists by number, without a search for each | three tracks 0.64 to 0.65, then 0.30 to 0.59: mostly noise | yes |
| the packer tests 32 letters with one branch | packing at best 0.57, then 0.74 | no |
| the packer and `synth` turn eight letters into 16 bits and back by a table of 512 kB, and the coder loads each word of the template once | packing alone a fifth less, but reading and coding 1.24 to 1.46, then 1.12 to 1.90 | no |
| the template's blocks are checked only if the sender's CRC fails | not measured | no: only readers that a query's damage test reaches may see unchecked bytes |
| each copy checks the template's blocks as it reads them, in place of a pass beforehand | with the template cached, 1.02 and 1.06 without the pass, then 1.14 and 1.32. On a node that also served queries and was short of cache, the pass was 15% of staging; we have not measured that node since | yes, for such nodes |

A sender spends about 0.7 s a Gb on making the text, 0.9 on packing it and 0.3 on coding it. The packer takes some 45 ns a line at best, and we found no scalar form that is clearly quicker. Sender and staging together are about a third of a load's CPU, so they cannot take 88 Mb a CPU second to 150 by themselves.

Four unrelated genomes of 50 Mb cost two new nodes 83, 88 and 79 CPU s, against the release's 78, 82 and 74 in turn. That leaves out each node's first 8 s, in which the new build compiles more: 30 to 33 s against 16 to 17. Staging is 4% of that load, and the compiler 36%.

## Getting the template to the nodes

Only nodes that have the template can take deltas, and each costs 750 MB. The sender adds one only while all that have it are busy.

At first the sender sent every copy, six at a time, to at most √n nodes. We had reckoned that a tree gains nothing, since a node that serves queries sends only 8 MB/s. On 100 idle one-core machines, five senders of eight cores each loaded 200 genomes so. Templates took the first 80 s, the rate was then 0.85 GB/s of text a sender, and it reached 2.1 only after three minutes. All 1,000 were staged after 7 min 20 s. Senders were 65% idle, at about 10 CPU s a genome, and a node spent about 14.

Then four copies came from the sender, and each holder fed one more at a time, up to 1.5 √n, with four streams a core. That was too slow beside traffic, so nodes now [keep templates](kept-templates.md) between loads.

By arithmetic, a holder beside traffic would move 170 MB a genome at 8 MB/s, three fifths of it tracks. So tracks of over 1 MiB go to other nodes.

## Second copies, and resuming

A receipt names two nodes, and the second copies the staged file in the background, with the template if it lacks it. Waiting for the copy would add two calls to each small file and 18 to 94 s to a whole human genome. So for a moment an upload has one copy, and if that is lost the sender sends it again. For a delta the sender suggests a second node that already has the template.

A stopped sender finds its receipts in a folder, under a hash of each file's path, size, inode and times. Asking the cluster instead would need no files, but a call to every node at the start of every load. The sender does not check them: the commit names any that are lost. With the sender killed after 10 of 24 samples and then one of four nodes killed, the second run sent only the other 14.

## Tried, or left

- **Deflate.** At level 1 in 16 kB pages, the BED text shrinks from 12.6 to 4.6 MB in 0.24 s, and the staged tracks from 41 to 24 MB in 1.0 s. Even where a byte costs 12 ns at each end, that hardly pays. Staged tracks are large because each of 90,000 bins has a list in each track, with its nearest regions.
- **The template's landmarks, moved along the delta,** could replace the scan that is a quarter of a node's upload time. Not built.
