package org.seqshard.tools.reference;

import org.seqshard.common.Strand;

/** One row of {@code matches}, without its sample. */
public record Hit(
    String motif, String chrom, long start, Strand strand, int mismatches, String sequence) {
  public long end() {
    return start + motif.length();
  }
}
