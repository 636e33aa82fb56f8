# Templates that outlive a load

## The problem

Beside 1,000 censuses a second, one sender had sent 29% of 200 human genomes after 7 minutes, where the whole batch has 15. Every load sent its own 750 MB [template](sending-genomes.md), a node that serves queries takes 8 MB/s, and so each generation of copies took 94 s or more. Meanwhile 28 of 32 streams queued on the first few holders, whose links were also feeding the next.

The floor is the sender's CPU: 10 to 12 s a genome with the making of its text, or 250 to 300 s on 8 cores. To keep up, some 16 nodes must have the template within the first minute.

## Options

The times are arithmetic, for a link of 47 MB/s and busy nodes.

| | until 16 nodes have it | verdict |
| --- | --- | --- |
| as before: four from the sender, then doubling | over 300 s | |
| the sender deals out pieces, and the nodes swap them | 190 s, since each sends and receives 750 MB | Still 12 GB an hour through nodes that serve queries. Not built. |
| templates pass at full speed | 80 s | The cap is what [halves the p99](load-protocol.md). Not built. |
| the sender keeps the template on its disk | none | Patients' text where no purge reaches, and no use to a new sender. |
| code against the stored dictionaries | none | The node that takes the digest would need all of them. |
| **nodes keep it, and the sender fetches it** | 16 s, from many nodes at once | Chosen. |

We had rejected the last because it keeps a patient's text on twenty nodes. But those nodes store that genome anyway; what matters is that a purge finds it.

## How it works

A template *lasts* once a commit has used an upload that copies from it, so that of a refused batch still goes after ten minutes. At first a build's reading was enough, but a batch can be refused after that, and a purge with nothing to erase would then have left its text. It has a folder of its own, with the version of the last purge before it was first sent. A node that was down during a purge therefore deletes it on its return, and a restart without a purge keeps it. Nothing is synced, since a damaged template is found when it is opened and is sent again.

On rereading we found a way past a purge: a node that had not yet heard of it could hand a template to a second holder that had, which stamped it as new. The stamp now travels with the upload.

A sender asks every node what it has kept, and waits for the late ones only as long again as half of them took. It takes the commonest template of a fitting size, and codes the start of its first genome against it. If that saves little, its own genome becomes the template, and the fetch was wasted. A sketch in the listing would spare that, and choose among species of one size; it is not built.

After a purge the first load is back at the first row of the table.

## Twenty senders on an empty cluster

One template for all would need agreement, and doubling from one root takes nine rounds where twenty roots take five. So each keeps its own. Chosen at random, 660 copies on 400 nodes would put three or more on a quarter of them, and 2.4 GB of cache holds three at most. A node now refuses a copy while it has more other templates in use than the sender allows, and the sender allows one more only once all its nodes have refused. The cap on holders fell from 1.5 √n to 1.25 √n.

Three more things left a sender idle:

| before | now |
| --- | --- |
| With four streams a core, it could code only 40 s ahead of the first holders. | Eight streams, and at most two genomes on a holder while many copies are on their way |
| A batch began when the last genome of the one before was staged, and the third waited for the first commit. | The next begins when the last has a stream, up to three batches ahead of the commits |
| The stream that brought a template to a node held its genome until then. | Copies go in the background |

## Measured

At `6ffd9c3`, which lacked the last of those, 22 senders of 8 cores loaded 400 genomes each into 400 one-core nodes, beside a slower one with 200.

| | 125 nodes, before | 400 nodes |
| --- | --- | --- |
| until a sender is at its full rate | 3 minutes | 30 s, and up to 40 s of waiting in the second minute |
| a sender has read its 400 genomes | | after 490 to 690 s |

They were then bound by their CPU, at about 12 s a genome. The changes came together, so the run does not say what each gained.

The hourly batch then ran once beside 1,000 censuses a second, at `a3bdfe1`, after a restart of all nodes. The sender fetched a kept template in 28 s, had uploaded its 200 genomes after 282 s, bound by its CPU, and was acknowledged after **427 s**, against a target of 900. Its last 40 s went on copies of the promoters' sections to every node. The p99 was 91 to 130 ms during the uploads, and 250 to 530 during the build. A node that staged genomes had no room in its cache for both the template and the queries' files.

## The time left

The display used the last minute's pace, which swung with each burst: in one small run it began at 5 h 37 min for a load on course for about 8 minutes. It now shows nothing before 5% or a minute, ignores files that are read again, and takes the pace over the later half of the run. In one sender's log of the full load it predicted an end at 915 s at first, between 460 and 780 s up to the third minute, and from then on within 50 s of the true 560. It covers the reading of the input, and not the build.

## A floor under overload

Loads have 8 MB/s of each link and their threads' weight, which in overload is [3 to 5% of a core](load-protocol.md). A fixed share would have queries wait whenever a load thread is behind. Java cannot tell a thread that waits for the core from one that waits for a page, so slow disks would then delay queries at ordinary rates. We did not build it.
