package org.seqshard.ingest.export;

import com.google.common.collect.Maps;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.Suggestion;
import org.seqshard.index.bins.Directory;

/** Part of a contig as samtools names it: {@code chrom:start-end} from 1, or just the chrom. */
record Window(String name, Directory.Contig contig, long start, long end) {
  private static final Pattern BOUNDED =
      Pattern.compile("(.+):(\\d[\\d,]{0,17})-(\\d[\\d,]{0,17})");

  /** A contig's own name comes first, since it may end like bounds. */
  static Window parse(String text, Directory directory) {
    Map<String, Directory.Contig> contigs =
        Maps.uniqueIndex(directory.contigs(), Directory.Contig::name);
    Matcher parts = BOUNDED.matcher(text);
    boolean bounded = !contigs.containsKey(text) && parts.matches();
    String chrom = bounded ? parts.group(1) : text;
    Directory.Contig contig = contigs.get(chrom);
    if (contig == null) {
      throw new SeqshardException(
          ErrorCode.UNKNOWN_NAME,
          "The sample has no chrom \"%s\". Write chrom or chrom:start-end.%s"
              .formatted(chrom, Suggestion.didYouMean(chrom, contigs.keySet())));
    }
    if (!bounded) {
      return new Window(chrom, contig, 0, contig.length());
    }
    long first = Long.parseLong(parts.group(2).replace(",", ""));
    long end = Math.min(contig.length(), Long.parseLong(parts.group(3).replace(",", "")));
    if (first < 1 || first > end) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT,
          "\"%s\" holds no letters. Positions on %s run from 1 to %,d."
              .formatted(text, chrom, contig.length()));
    }
    return new Window(chrom + ":" + first + "-" + end, contig, first - 1, end);
  }
}
