package org.seqshard.tools.reference;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.seqshard.common.Locus;
import org.seqshard.formats.fasta.FastaSink;
import org.seqshard.formats.sheet.SampleInput;

/** Cuts stretches out of a FASTA file, holding one contig at a time. */
final class StretchCutter implements FastaSink {
  private final Map<String, List<Locus>> byChrom;
  private final Map<Locus, String> found = new HashMap<>();
  private final StringBuilder contig = new StringBuilder();
  private List<Locus> wanted = List.of();

  private StretchCutter(List<Locus> stretches) {
    byChrom = stretches.stream().collect(groupingBy(Locus::chrom));
  }

  static Map<Locus, String> cut(SampleInput sample, List<Locus> stretches) {
    var cutter = new StretchCutter(stretches);
    try {
      sample.readFasta(cutter);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return cutter.found;
  }

  @Override
  public void contig(String name, String header, long line) {
    wanted = byChrom.getOrDefault(name, List.of());
    contig.setLength(0);
  }

  @Override
  public void letters(byte[] letters, int from, int to) {
    if (!wanted.isEmpty()) {
      contig.append(new String(letters, from, to - from, StandardCharsets.US_ASCII));
    }
  }

  @Override
  public void endContig() {
    for (Locus stretch : wanted) {
      int end = (int) Math.min(stretch.end(), contig.length());
      String letters = contig.substring((int) Math.min(stretch.start(), end), end);
      found.put(
          stretch,
          CharMatcher.noneOf("ACGT")
              .replaceFrom(Ascii.toUpperCase(letters).replace('U', 'T'), 'N'));
    }
  }
}
