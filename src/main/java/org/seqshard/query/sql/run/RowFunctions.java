package org.seqshard.query.sql.run;

import com.google.common.base.Splitter;
import com.google.common.math.LongMath;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.calcite.DataContext;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Locus;
import org.seqshard.common.Region;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.Strand;
import org.seqshard.common.engine.Dataset;
import org.seqshard.common.engine.LocusEngine;
import org.seqshard.query.sql.scan.FitSpec;
import org.seqshard.query.sql.scan.MotifLetters;
import org.seqshard.wire.Fit;

/**
 * Our functions, one row at a time, for wherever a scan could not take them. Generated code calls
 * these by the names that {@link LowerCalls} gives, never with a null. Enums come as their numbers.
 */
public final class RowFunctions {
  public static final String SEVERAL_ROWS =
      "A subquery that stands for one value gave several rows.";

  /** Nested calls could otherwise multiply a text's length without end. */
  private static final int MAX_BUILT_CHARS = 8192;

  private RowFunctions() {}

  public static boolean in(DataContext root, Object value, int slot) {
    Set<?> values = (Set<?>) Context.execution(root).value(slot);
    if (value instanceof Double real && Math.ulp(real) > 1 && Math.abs(real) <= Long.MAX_VALUE) {
      // Several integers are equal to such a double.
      long reach = (long) Math.ulp(real);
      return LongStream.rangeClosed(-reach, reach)
          .map(step -> real.longValue() + step)
          .anyMatch(near -> (double) near == real && values.contains(near));
    }
    if (value instanceof Number number) {
      return (double) number.longValue() == number.doubleValue()
          && values.contains(number.longValue());
    }
    return values.contains(value);
  }

  public static boolean tagged(DataContext root, String sample, String tag) {
    Dataset dataset = Context.execution(root).dataset();
    if (!dataset.tagNames().contains(tag)) {
      var _ = dataset.tagged(tag);
    }
    return dataset.sample(sample).getTagsList().contains(tag);
  }

  public static boolean fitsLocus(
      DataContext root,
      Locus a,
      Locus b,
      int relation,
      long distance,
      int strands,
      String strandOfA,
      String strandOfB) {
    return Context.execution(root)
        .engine()
        .fits(on(a, strandOfA), fit(relation, distance, strands), on(b, strandOfB));
  }

  public static @Nullable String heldTrack(DataContext root, Locus a, String track) {
    Dataset dataset = engineWith(root, track).dataset();
    return dataset.sample(a.sample()).containsTracks(track) ? track : null;
  }

  public static boolean fitsTrack(
      DataContext root,
      Locus a,
      String track,
      int relation,
      long distance,
      int strands,
      String strand) {
    return engineWith(root, track).someFits(on(a, strand), track, fit(relation, distance, strands));
  }

  public static @Nullable Locus nearest(
      DataContext root, Locus a, String track, int strands, String strand) {
    return nearestRegion(root, a, track, strands, strand)
        .map(region -> new Locus(a.sample(), a.chrom(), region.start(), region.end(), Strand.NONE))
        .orElse(null);
  }

  public static @Nullable String nearestName(
      DataContext root, Locus a, String track, int strands, String strand) {
    return nearestRegion(root, a, track, strands, strand).map(Region::name).orElse(null);
  }

  public static @Nullable Long distance(Locus a, Locus b) {
    return onOneContig(a, b) ? Math.max(0, -sharedOrGap(a, b)) : null;
  }

  public static long overlapLength(Locus a, Locus b) {
    return onOneContig(a, b) ? Math.max(0, sharedOrGap(a, b)) : 0;
  }

  /** Of a row numbered from 1. The first buckets each take one of the rows left over. */
  public static long ntile(long row, long rows, long buckets) {
    long size = rows / buckets;
    long larger = rows % buckets;
    return row <= larger * (size + 1)
        ? Math.ceilDiv(row, size + 1)
        : Math.ceilDiv(row - larger, size);
  }

  /**
   * Always true. A join or window can do any amount of work between two rows that a {@link Guard}
   * sees.
   */
  public static boolean mayGoOn(DataContext root) {
    Context.execution(root).cancellation().check();
    return true;
  }

  public static boolean atMostOne(long rows) {
    if (rows > 1) {
      throw new SeqshardException(ErrorCode.BAD_QUERY, SEVERAL_ROWS);
    }
    return true;
  }

  public static double oneZero(double value) {
    return value == 0 ? 0 : value;
  }

  /** Calcite's own cast spells zero "0E0". */
  public static String textOfReal(double value) {
    return Double.toString(oneZero(value));
  }

  public static String sequenceAt(DataContext root, Locus stretch) {
    return SequenceFetch.lettersOf(stretch, Context.execution(root));
  }

  /** A negative flank trims the locus. */
  public static Locus widened(Locus locus, long before, long after) {
    long start = Math.max(0, LongMath.saturatedSubtract(locus.start(), before));
    long end = Math.max(start, LongMath.saturatedAdd(locus.end(), after));
    return new Locus(locus.sample(), locus.chrom(), start, end, Strand.NONE);
  }

  public static String revcomp(String letters) {
    return MotifLetters.reverseComplement(letters);
  }

  public static String contig(Locus locus) {
    return locus.sample() + '\t' + locus.chrom();
  }

  public static boolean like(String text, String pattern, String escape, boolean ignoreCase) {
    return new LikePattern(shortText(pattern), escape, ignoreCase).matches(shortText(text));
  }

  /** The text, which the call with this number has made. */
  public static String copied(DataContext root, String text, long call) {
    if (text.length() > MAX_BUILT_CHARS) {
      Context.execution(root).holdCopy(call, text.length());
    }
    return text;
  }

  /** Checks the result's length first, which can be the square of the limit. */
  public static String replace(String text, String sought, String replacement) {
    if (sought.isEmpty()) {
      return text;
    }
    long found = Splitter.on(sought).splitToStream(text).count() - 1;
    requireShort(text.length() + found * (replacement.length() - sought.length()));
    return text.replace(sought, replacement);
  }

  public static String shortText(String text) {
    requireShort(text.length());
    return text;
  }

  private static void requireShort(long chars) {
    if (chars > MAX_BUILT_CHARS) {
      throw new SeqshardException(
          ErrorCode.TOO_LARGE,
          "LIKE, ||, concat and replace work on text of up to %,d characters."
              .formatted(MAX_BUILT_CHARS));
    }
  }

  static boolean onOneContig(Locus a, Locus b) {
    return a.sample().equals(b.sample()) && a.chrom().equals(b.chrom());
  }

  /** The bases that two loci share or, if negative, the gap between them. */
  private static long sharedOrGap(Locus a, Locus b) {
    return Math.min(a.end(), b.end()) - Math.max(a.start(), b.start());
  }

  private static Optional<Region> nearestRegion(
      DataContext root, Locus a, String track, int strands, String strand) {
    return engineWith(root, track).nearest(on(a, strand), track, Fit.Strands.forNumber(strands));
  }

  private static LocusEngine engineWith(DataContext root, String track) {
    Execution execution = Context.execution(root);
    execution.cancellation().check();
    var _ = execution.dataset().track(track);
    return execution.engine();
  }

  private static Fit fit(int relation, long distance, int strands) {
    return FitSpec.fit(Fit.Relation.forNumber(relation), distance, Fit.Strands.forNumber(strands));
  }

  private static Locus on(Locus locus, String strand) {
    return new Locus(locus.sample(), locus.chrom(), locus.start(), locus.end(), Strand.of(strand));
  }
}
