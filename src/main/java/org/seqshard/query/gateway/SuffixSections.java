package org.seqshard.query.gateway;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.seqshard.index.suffix.LocalSuffixes;
import org.seqshard.index.suffix.Sections;
import org.seqshard.index.suffix.SeekTarget;
import org.seqshard.index.suffix.SuffixRuns;
import org.seqshard.wire.Section;

/** The sections of one layout's suffix array, as a search is planned from them. Immutable. */
final class SuffixSections {
  /** One section. Its entries are estimated from the sizes of its files. */
  record Part(Layout.Index index, int stride, int slack, long entries) {
    SeekTarget target(boolean callsForChance) {
      return new SeekTarget(stride, slack, entries, callsForChance);
    }
  }

  /**
   * The sections that together find every match in a track, or anywhere.
   *
   * @param bases of the text that they index, variants included
   */
  record Scope(String track, List<Part> parts, double bases) {}

  private final Map<String, Scope> byTrack = new HashMap<>();
  private final Scope whole;
  private final long localRuns;

  SuffixSections(Map<Section, Layout.Index> indexes, Layout.Index bins, int stride) {
    boolean deep = Sections.areDeep(indexes.keySet());
    for (Section section : indexes.keySet()) {
      byTrack.computeIfAbsent(section.getTrack(), track -> scope(track, deep, indexes, stride));
    }
    this.whole = byTrack.getOrDefault(Sections.NO_TRACK, new Scope("", List.of(), 0));
    this.localRuns = bins.routes().stream().mapToLong(Route::localRuns).sum();
  }

  private static Scope scope(
      String track, boolean deep, Map<Section, Layout.Index> indexes, int usualStride) {
    List<Part> parts =
        Sections.of(track, deep).stream()
            .map(
                section -> {
                  Layout.Index index = Objects.requireNonNull(indexes.get(section));
                  return new Part(
                      index,
                      Sections.stride(section.getText(), usualStride),
                      Sections.slack(section.getText()),
                      SuffixRuns.entriesIn(index.bytes()));
                })
            .toList();
    return new Scope(track, parts, parts.stream().mapToLong(p -> p.entries * p.stride).sum());
  }

  Scope whole() {
    return whole;
  }

  /** The smallest that serves for matches that touch all of the tracks. */
  Scope narrowest(List<String> tracks) {
    Scope best = whole;
    for (String track : tracks) {
      Scope scope = byTrack.get(track);
      if (scope != null && scope.bases <= best.bases) {
        best = scope;
      }
    }
    return best;
  }

  /** How many runs of {@link LocalSuffixes} the bin ranges have; none unless the cohort is deep. */
  long localRuns() {
    return localRuns;
  }
}
