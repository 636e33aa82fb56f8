package org.seqshard.index.suffix;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.seqshard.wire.Coverage;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.Section;
import org.seqshard.wire.Section.Text;
import org.seqshard.wire.Settings;

/**
 * Which {@link Section}s a suffix array has, and how each is written and sought. The measurements
 * behind the constants are in journal/sections.md.
 */
public final class Sections {
  /** What the whole text's sections have for a track. */
  public static final String NO_TRACK = "";

  /** Below this, entries for every variant take fewer bytes, and spare seeks the extra mismatch. */
  private static final int USUAL_DEEP_AT = 1000;

  /** Text of over 256 Mb, by default, has repeats whose candidates are too many for a gateway. */
  private static final int LARGE_TEXT_DEEP_AT = 100;

  /** Less text, by default 1 Mb, is scanned at once, so local suffixes would only take room. */
  private static final int RANGE_BYTES_A_DEEP_BASE = 256;

  /** The share of the text that all tracks with sections may touch between them. */
  private static final double TRACKS_SHARE = 0.06;

  /** A deep cohort's suffixes are a small part of its bytes, so it can afford the genes too. */
  private static final double DEEP_TRACKS_SHARE = 0.6;

  /** A track that has sections counts as this much of itself, so that they do not come and go. */
  private static final double KEPT_DISCOUNT = 0.75;

  private static final int MAX_TRACKS = 4;

  private Sections() {}

  public static boolean areDeep(Collection<Section> sections) {
    return sections.contains(of(NO_TRACK, Text.PLAIN));
  }

  /** The sections that together find every match in a track. */
  public static List<Section> of(String track, boolean deep) {
    return deep
        ? List.of(of(track, Text.PLAIN), of(track, Text.VARIANT))
        : List.of(of(track, Text.ALL));
  }

  private static Section of(String track, Text text) {
    return Section.newBuilder().setTrack(track).setText(text).build();
  }

  /** For people: "all", "plain" or "variant", and the track if there is one. */
  public static String name(Section section) {
    String text = Ascii.toLowerCase(section.getText().name());
    return section.getTrack().equals(NO_TRACK) ? text : text + " in " + section.getTrack();
  }

  /** Of the runs that a bin range gives to the section. It keeps all but staged ones. */
  public static FileKind runKind(Section section) {
    return section.getTrack().equals(NO_TRACK)
        ? LocalSuffixes.KINDS.getOrDefault(section.getText(), FileKind.STAGED_SUFFIXES)
        : FileKind.STAGED_SUFFIXES;
  }

  /** Whether the bin ranges keep their runs for this section, as local suffixes. */
  public static boolean isLocal(Section section) {
    return runKind(section) != FileKind.STAGED_SUFFIXES;
  }

  /** The mismatches that a seek allows beyond the query's. */
  public static int slack(Text text) {
    return text == Text.PLAIN ? 1 : 0;
  }

  /**
   * At the usual stride, slack would triple a seek's cost, and leave no room for a guide's seeds.
   */
  public static int stride(Text text, int usualStride) {
    return text == Text.PLAIN ? Math.ceilDiv(usualStride, 2) : usualStride;
  }

  /** The sections to have after a build, given those before it and all the bases after it. */
  public static List<Section> choose(
      Collection<Section> before, Coverage coverage, long sampleBases, Settings settings) {
    long dictionary = Math.max(1, coverage.getDictionary());
    int usual = dictionary < settings.getRangeBytes() ? USUAL_DEEP_AT : LARGE_TEXT_DEEP_AT;
    long deepAt = settings.getDeepAt() == 0 ? usual : settings.getDeepAt();
    boolean large = dictionary >= settings.getRangeBytes() / RANGE_BYTES_A_DEEP_BASE;
    boolean deep = areDeep(before) || (large && sampleBases / deepAt >= dictionary);
    List<Map.Entry<String, Double>> shares = new ArrayList<>();
    coverage
        .getTracksMap()
        .forEach(
            (track, bases) -> {
              double weight = before.containsAll(of(track, deep)) ? KEPT_DISCOUNT : 1;
              shares.add(Map.entry(track, weight * bases / dictionary));
            });
    shares.sort(
        Map.Entry.<String, Double>comparingByValue()
            .thenComparing(Map.Entry::getKey, Comparator.naturalOrder()));
    List<Section> chosen = new ArrayList<>(of(NO_TRACK, deep));
    double room = deep ? DEEP_TRACKS_SHARE : TRACKS_SHARE;
    for (var share : shares.subList(0, Math.min(MAX_TRACKS, shares.size()))) {
      room -= share.getValue();
      if (room >= 0) {
        chosen.addAll(of(share.getKey(), deep));
      }
    }
    return chosen;
  }
}
