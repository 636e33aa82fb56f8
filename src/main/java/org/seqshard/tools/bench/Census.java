package org.seqshard.tools.bench;

import java.util.List;
import java.util.Locale;

/** The main job: a motif's hits inside a track, counted for each sample that has all the tags. */
public record Census(Kind kind, String motif, String track, List<String> tags) {
  public static final int MISMATCHES = 2;

  /** Where the motif comes from. */
  public enum Kind {
    /** Asked only once. */
    FRESH,
    /** From a fixed list, by Zipf's law. */
    POPULAR,
    /** From a repeat family. */
    REPEAT
  }

  /** The class that it is reported in. */
  String label() {
    return kind.name().toLowerCase(Locale.ROOT) + "/" + track;
  }

  public String sql() {
    return "SELECT sample, count(*) AS hits FROM matches WHERE motif = '"
        + motif
        + "' AND mismatches <= "
        + MISMATCHES
        + " AND inside(locus, '"
        + track
        + "')"
        + (tags.isEmpty() ? "" : " AND tagged(sample, '" + String.join("', '", tags) + "')")
        + " GROUP BY sample";
  }
}
