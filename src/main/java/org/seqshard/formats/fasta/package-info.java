/** Reads genomes in memory that does not depend on the length of a contig. */
@NullMarked
package org.seqshard.formats.fasta;

import org.jspecify.annotations.NullMarked;
