package org.seqshard.formats.regions;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Region;
import org.seqshard.common.Strand;
import org.seqshard.common.Suggestion;
import org.seqshard.formats.text.Refusal;

/** Checks the rows of one file against their contigs and makes regions of them. */
final class RowPlacer {
  private static final Pattern SEQUENCE_REGION =
      Pattern.compile("##sequence-region\\s+(\\S+)\\s+\\d+\\s+(\\d{1,15})\\s*");
  private static final long MOST_WAITING_BYTES = 16 << 20;
  private static final int MOST_SUGGESTED_TYPES = 100;

  private final String fileName;
  private final RegionOptions options;
  private final ContigLengths contigs;
  private final Consumer<Region> out;
  private final Map<String, Long> declaredLengths = new HashMap<>();
  private final Set<String> circular = new HashSet<>();
  private final List<PastEnd> waiting = new ArrayList<>();
  private final Set<String> otherTypes = new TreeSet<>();
  private @Nullable String unmetType;
  private long waitingBytes;
  private long regions;
  private long skipped;

  /** A row that is right only if some row of the file, earlier or later, says Is_circular. */
  private record PastEnd(Row row, RegionFormat format, long length, long line) {}

  RowPlacer(String fileName, RegionOptions options, ContigLengths contigs, Consumer<Region> out) {
    this.fileName = fileName;
    this.options = options;
    this.contigs = contigs;
    this.out = out;
  }

  void noteDirective(String line) {
    if (line.startsWith("##sequence-region")) {
      Matcher region = SEQUENCE_REGION.matcher(line);
      if (region.matches() && contigs.has(alias(region.group(1)))) {
        declaredLengths.merge(region.group(1), Long.parseLong(region.group(2)), Math::max);
      }
    }
  }

  String contigOf(Row row) {
    return alias(row.chrom());
  }

  private String alias(String name) {
    return options.aliases().getOrDefault(name, name);
  }

  void place(Row row, RegionFormat format, long line) {
    if (options.skipAbsent() && !contigs.has(contigOf(row))) {
      skipped++;
      return;
    }
    long length =
        Math.min(
            contigs.length(contigOf(row)),
            declaredLengths.getOrDefault(row.chrom(), ContigLengths.LONGEST));
    boolean gff = RegionReader.isGff(format);
    if (row.start() < 0 || row.start() + (gff ? 1 : 0) > row.end()) {
      throw misplaced(row, format, length);
    }
    if (gff && "true".equalsIgnoreCase(row.attributes().get("Is_circular"))) {
      circular.add(row.chrom());
    }
    if (row.end() <= length) {
      emit(row, format, row.end(), length);
    } else if (format == RegionFormat.VCF && row.start() == length && row.end() == length + 1) {
      // POS = length + 1 stands for the telomere.
      emit(row, format, length, length);
    } else if (format == RegionFormat.GFF3 && canWrap(row, length)) {
      waiting.add(new PastEnd(row, format, length, line));
      waitingBytes += row.bytes();
      if (waitingBytes > MOST_WAITING_BYTES) {
        wrapWaitingRows();
      }
    } else {
      throw misplaced(row, format, length);
    }
  }

  private static boolean canWrap(Row row, long length) {
    return row.end() - row.start() <= length && row.end() <= 2 * length;
  }

  void finish() {
    wrapWaitingRows();
    if (regions == 0 && unmetType != null) {
      throw new Refusal(
              "no row has type %s.%s"
                  .formatted(
                      Refusal.quote(unmetType), Suggestion.didYouMean(unmetType, otherTypes)))
          .at(fileName, 1);
    }
  }

  private void wrapWaitingRows() {
    for (PastEnd past : waiting) {
      try {
        if (!circular.contains(past.row.chrom())) {
          throw misplaced(past.row, past.format, past.length);
        }
        emit(past.row, past.format, past.row.end(), past.length);
      } catch (Refusal refusal) {
        throw refusal.at(fileName, past.line);
      }
    }
    waiting.clear();
    waitingBytes = 0;
  }

  private void emit(Row row, RegionFormat format, long end, long length) {
    RegionOptions.Promoters promoters = options.promoters();
    boolean impliesGenes = promoters != null && RegionReader.isGff(format);
    String wanted = options.type() == null && impliesGenes ? "gene" : options.type();
    String contig = contigOf(row);
    if (wanted != null && !wanted.equals(row.type())) {
      unmetType = wanted;
      if (row.type() != null && otherTypes.size() < MOST_SUGGESTED_TYPES) {
        otherTypes.add(row.type());
      }
    } else if (promoters != null) {
      give(promoter(row, contig, length, promoters));
    } else if (end <= length) {
      give(row.at(contig, row.start(), end));
    } else {
      if (row.start() < length) {
        give(row.at(contig, row.start(), length));
      }
      give(row.at(contig, Math.max(0, row.start() - length), end - length));
    }
  }

  private static Region promoter(
      Row gene, String contig, long length, RegionOptions.Promoters bases) {
    if (gene.strand() == Strand.NONE) {
      throw new Refusal("the row has no strand, so its promoter could be at either end.");
    }
    boolean plus = gene.strand() == Strand.PLUS;
    long head = plus ? gene.start() : gene.end();
    if (gene.end() > length && (!plus || head >= length)) {
      head -= length;
    }
    return new Region(
        contig,
        Math.max(0, head - (plus ? bases.upstream() : bases.downstream())),
        Math.min(length, head + (plus ? bases.downstream() : bases.upstream())),
        gene.strand(),
        gene.name(),
        gene.score(),
        "promoter",
        gene.attributes());
  }

  private void give(Region region) {
    regions++;
    out.accept(region);
  }

  /** Speaks in the file's own coordinates. */
  private static Refusal misplaced(Row row, RegionFormat format, long length) {
    int first = RegionReader.isGff(format) || format == RegionFormat.VCF ? 1 : 0;
    long start = row.start() + first;
    String cause =
        row.start() < 0
            ? "start %d is %s".formatted(start, start < 0 ? "negative" : "before base 1")
            : start > row.end()
                ? "start %d is after end %d".formatted(start, row.end())
                : "end %d is past the contig's end".formatted(row.end());
    return new Refusal(
        length == ContigLengths.LONGEST
            ? cause + "."
            : "%s; %s has length %d.".formatted(cause, Refusal.quote(row.chrom()), length));
  }

  long regions() {
    return regions;
  }

  long skipped() {
    return skipped;
  }
}
