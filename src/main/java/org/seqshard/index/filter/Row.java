package org.seqshard.index.filter;

import org.jspecify.annotations.Nullable;
import org.seqshard.common.Strand;
import org.seqshard.wire.Field;

/**
 * The hit or region that a scan is looking at. The scan reuses one instance, and a subclass reads
 * the costly fields only when they are asked for.
 */
public class Row {
  /** With sample and ordinal, names the bin in which the row was found. */
  public int family;

  public int sample;
  public int ordinal;
  public String chrom = "";
  public long start;
  public long end;
  public Strand strand = Strand.NONE;
  public int motif;
  public int mismatches;
  public long distance;

  /** Whether {@link #number} gives the field, rather than {@link #value}. */
  public static boolean isNumber(Field field) {
    return switch (field) {
      case SAMPLE, MOTIF, CHROM_START, CHROM_END, LENGTH, MISMATCHES, DISTANCE, FAMILY -> true;
      default -> false;
    };
  }

  public final long number(Field field) {
    return switch (field) {
      case SAMPLE -> sample;
      case MOTIF -> motif;
      case CHROM_START -> start;
      case CHROM_END -> end;
      case LENGTH -> end - start;
      case MISMATCHES -> mismatches;
      case DISTANCE -> distance;
      case FAMILY -> family;
      default -> throw missing(field);
    };
  }

  /** A String, or a Double for SCORE and a Map for ATTRIBUTES. */
  public @Nullable Object value(Field field) {
    return switch (field) {
      case CHROM -> chrom;
      case STRAND -> strand.symbol();
      case SEQUENCE -> sequence();
      default -> throw missing(field);
    };
  }

  /** Of the right row of a join that gives several nearest regions, one of those. */
  public Row nearest(int place) {
    return this;
  }

  public String sequence() {
    throw missing(Field.SEQUENCE);
  }

  private static IllegalArgumentException missing(Field field) {
    return new IllegalArgumentException("this table has no " + field);
  }
}
