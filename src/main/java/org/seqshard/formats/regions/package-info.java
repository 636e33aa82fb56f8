/** Reads BED, peak, GFF3, GTF and VCF files as 0-based, half-open regions. */
@NullMarked
package org.seqshard.formats.regions;

import org.jspecify.annotations.NullMarked;
