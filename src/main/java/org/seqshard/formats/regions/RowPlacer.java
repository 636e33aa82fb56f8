package org.seqshard.formats.regions;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.seqshard.common.Region;
import org.seqshard.common.Strand;
import org.seqshard.common.WorkMemory;
import org.seqshard.formats.regions.RegionOptions.Allowance;
import org.seqshard.formats.text.Refusal;

/** Checks the rows of one file against their contigs and makes regions of them. */
final class RowPlacer {
  private static final Pattern SEQUENCE_REGION =
      Pattern.compile("##sequence-region\\s+(\\S+)\\s+\\d+\\s+(\\d{1,15})\\s*");
  private static final Pattern VCF_CONTIG =
      Pattern.compile("##contig=(?=.*?[<,]ID=([^,>]++))(?=.*?[<,]length=(\\d{1,15})[,>])");
  private static final long MOST_WAITING_BYTES = 16 << 20;

  private final String fileName;
  private final RegionOptions options;
  private final ContigLengths contigs;
  private final Consumer<Region> out;
  private final RowChoice choice;
  private final GeneParts genes;
  private final Map<String, Long> declaredEnds = new HashMap<>();
  private final Set<String> circular = new HashSet<>();
  private final Set<String> takenAsLinear = new HashSet<>();
  private final List<Placed> waiting = new ArrayList<>();
  private final WorkMemory.Peak memory = new WorkMemory.Peak();
  private long waitingBytes;
  private long regions;
  private long skipped;

  /**
   * A row on its contig.
   *
   * @param bound where rows must end: at the contig's end, or that of its ##sequence-region
   */
  private record Placed(Row row, RegionFormat format, long length, long bound, long line) {}

  RowPlacer(
      String fileName,
      RegionOptions options,
      ContigLengths contigs,
      RowChoice choice,
      Consumer<Region> out) {
    this.fileName = fileName;
    this.options = options;
    this.contigs = contigs;
    this.out = out;
    this.choice = choice;
    this.genes = new GeneParts(fileName, circular::contains, this::givePromoter);
  }

  void noteDirective(String line) {
    Matcher region = SEQUENCE_REGION.matcher(line);
    if (region.matches() && contigs.has(alias(region.group(1)))) {
      declaredEnds.merge(region.group(1), Long.parseLong(region.group(2)), Math::max);
    }
    Matcher contig = VCF_CONTIG.matcher(line);
    if (contig.lookingAt() && contigs.has(alias(contig.group(1)))) {
      long length = contigs.length(alias(contig.group(1)));
      long declared = Long.parseLong(contig.group(2));
      // Some tools write 0 for a length that they do not know.
      if (declared != length && declared != 0 && length != ContigLengths.LONGEST) {
        throw new Refusal(
            "the header gives %s length %d, but in sample %s it has %d. Is this file for another assembly?"
                .formatted(Refusal.quote(contig.group(1)), declared, contigs.sample(), length));
      }
    }
  }

  String contigOf(Row row) {
    return alias(row.chrom());
  }

  boolean isContig(String name) {
    return contigs.has(alias(name));
  }

  String alias(String name) {
    return options.aliases().getOrDefault(name, name);
  }

  private boolean allows(Allowance allowance) {
    return options.allowances().contains(allowance);
  }

  void place(Row row, RegionFormat format, long line) {
    if (allows(Allowance.SKIP_ABSENT) && !contigs.has(contigOf(row))) {
      skipped++;
      return;
    }
    long length = contigs.length(contigOf(row));
    long bound = Math.min(length, declaredEnds.getOrDefault(row.chrom(), length));
    boolean gff = RegionReader.isGff(format);
    if (row.start() < 0 || row.start() + (gff ? 1 : 0) > row.end()) {
      throw misplaced(row, format, bound);
    }
    if (gff && "true".equalsIgnoreCase(row.attributes().get("Is_circular"))) {
      if (takenAsLinear.contains(row.chrom())) {
        throw new Refusal("Is_circular comes too long after the contig's rows. Put it first.");
      }
      circular.add(row.chrom());
    }
    var placed =
        new Placed(row, format, length == ContigLengths.LONGEST ? bound : length, bound, line);
    if (gff && passesAnEnd(placed)) {
      // Some row of the file, earlier or later, may say Is_circular.
      waiting.add(placed);
      waitingBytes += row.bytes();
      memory.reach(waitingBytes);
      if (waitingBytes > MOST_WAITING_BYTES) {
        placeWaitingRows();
      }
    } else {
      emit(placed, false);
    }
  }

  private boolean passesAnEnd(Placed placed) {
    Row row = placed.row;
    if (options.promoters() != null && choice.matches(row, placed.format)) {
      Row promoter = options.promoters().of(row);
      if (promoter.start() < 0 || promoter.end() > placed.length) {
        return true;
      }
    }
    return row.end() > placed.bound;
  }

  void finish() {
    placeWaitingRows();
    genes.finish();
    try {
      choice.requireSome();
    } catch (Refusal refusal) {
      throw refusal.at(fileName, 1);
    }
  }

  private void placeWaitingRows() {
    for (Placed placed : waiting) {
      try {
        boolean wraps = circular.contains(placed.row.chrom());
        if (!wraps) {
          takenAsLinear.add(placed.row.chrom());
        }
        emit(placed, wraps);
      } catch (Refusal refusal) {
        throw refusal.at(fileName, placed.line);
      }
    }
    waiting.clear();
    waitingBytes = 0;
  }

  private void emit(Placed placed, boolean wraps) {
    Row row = placed.row;
    long length = placed.length;
    if (row.end() > placed.bound && !mayOverhang(placed, wraps)) {
      throw misplaced(row, placed.format, placed.bound);
    }
    if (!choice.takes(row, placed.format)) {
      return;
    }
    if (options.promoters() != null) {
      if (row.strand() == Strand.NONE) {
        if (!allows(Allowance.SKIP_UNSTRANDED)) {
          throw new Refusal(
              "the row has no strand, so its promoter could be at either end. The track option"
                  + " unstranded=skip leaves such rows out.");
        }
        skipped++;
        return;
      }
      genes.add(new GeneParts.Part(wraps ? row : row.endingBy(length), length, wraps, placed.line));
    } else {
      give(row, length, wraps);
    }
  }

  private void givePromoter(GeneParts.Part gene) {
    give(Objects.requireNonNull(options.promoters()).of(gene.row()), gene.length(), gene.wraps());
  }

  private void give(Row row, long length, boolean wraps) {
    if (!wraps) {
      give(row, Math.clamp(row.start(), 0, length), Math.clamp(row.end(), 0, length));
      return;
    }
    long start = Math.floorMod(row.start(), length);
    long end = start + Math.min(row.end() - row.start(), length);
    give(row, start, Math.min(end, length));
    if (end > length) {
      give(row, 0, end - length);
    }
  }

  private boolean mayOverhang(Placed placed, boolean wraps) {
    Row row = placed.row;
    long length = placed.length;
    if (wraps) {
      return row.end() - row.start() <= length && row.end() <= 2 * length;
    }
    boolean telomere =
        placed.format == RegionFormat.VCF && row.start() == length && row.end() == length + 1;
    return telomere || (allows(Allowance.CLIP_OVERHANG) && row.start() < length);
  }

  private void give(Row row, long start, long end) {
    regions++;
    out.accept(row.at(contigOf(row), start, end));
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
    boolean overhangs = row.start() >= 0 && row.start() < length && row.end() > length;
    String advice = overhangs ? " The track option overhang=clip cuts such rows short." : "";
    return new Refusal(
        length == ContigLengths.LONGEST
            ? cause + "."
            : "%s; %s has length %d.%s"
                .formatted(cause, Refusal.quote(row.chrom()), length, advice));
  }

  long regions() {
    return regions;
  }

  long skipped() {
    return skipped;
  }
}
