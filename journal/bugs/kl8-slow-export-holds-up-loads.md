# A slow export of a fragmented genome holds up loads

**State:** fixed

**Test:** `SlowExportTest`

A lead from the list of suspected bugs, read in the code and not seen on a cluster.

**Cause.** A node has heap for one list of over 30,000 contigs at a time. An export held that room while it waited for its reader, so a pager could keep every upload of such a genome waiting.

**Fix.** Such an export writes some contigs to the node's disk, gives the room back, and only then sends them.

**Not chosen.** Writing the whole genome first would take a byte of disk for each base, for each of eight exports.

**Cost.** The list of contigs is read again for each part, which has 256 bases for each contig in the genome.

**Left.** A slow upload of such a genome still holds the room, since it builds the list as it reads.
