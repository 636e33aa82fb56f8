package org.seqshard.formats.regions;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Region;
import org.seqshard.common.Strand;
import org.seqshard.formats.text.Refusal;

/** One record of a region file, 0-based and half-open, not yet checked against its contig. */
record Row(
    String chrom,
    long start,
    long end,
    Strand strand,
    @Nullable String name,
    @Nullable Double score,
    @Nullable String type,
    Map<String, String> attributes) {

  // Scans keep many names at once, and several batches of whole rows.
  private static final int LONGEST_NAME_CHARS = 1 << 16;
  private static final int MOST_CHARS = 4 << 20;

  Row {
    if (Math.max(length(name), length(type)) > LONGEST_NAME_CHARS
        || chars(attributes) > MOST_CHARS) {
      throw new Refusal(
          "a row is limited to 65,536 characters of name or type, and 4 MiB of attributes.");
    }
  }

  /** A rough size in the heap. */
  long bytes() {
    return length(name) + length(type) + chars(attributes) + 128L * (1 + attributes.size());
  }

  private static long length(@Nullable String text) {
    return text == null ? 0 : text.length();
  }

  private static long chars(Map<String, String> attributes) {
    long chars = 0;
    for (var attribute : attributes.entrySet()) {
      chars += length(attribute.getKey()) + length(attribute.getValue());
    }
    return chars;
  }

  Row endingBy(long last) {
    return new Row(chrom, start, Math.min(end, last), strand, name, score, type, attributes);
  }

  Region at(String contig, long from, long to) {
    return new Region(contig, from, to, strand, name, score, type, attributes);
  }
}
