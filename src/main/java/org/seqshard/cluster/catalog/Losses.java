package org.seqshard.cluster.catalog;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.seqshard.wire.CatalogHeadOrBuilder;
import org.seqshard.wire.PurgeBasis;
import org.seqshard.wire.SampleRecord;

/** Finds what samples have lost from one record to the next, which a purge must erase. */
public final class Losses {
  private Losses() {}

  /**
   * How many samples may have lost a track that nobody counted. Release 0.1.0 counted only lost
   * text, and the records that would tell may have ended, so any sample that was ever edited may.
   */
  static int uncounted(CatalogHeadOrBuilder head, List<SampleRecord> records) {
    return head.getCountsAllLosses() || head.getPurgedVersion() > 0 ? 0 : edited(records);
  }

  public static int edited(List<SampleRecord> records) {
    return (int)
        records.stream()
            .filter(record -> record.getFromVersion() > record.getAddedVersion())
            .mapToInt(SampleRecord::getId)
            .distinct()
            .count();
  }

  /** What a purge that was asked for at this version is to erase, however often it starts again. */
  public static PurgeBasis basis(CatalogState state, long asked) {
    Predicate<SampleRecord> later = record -> record.getUntilVersion() > asked;
    boolean overtaken = countInFiles(state.samples(), later) > 0;
    int spared = overtaken ? count(state.samples(), later) : 0;
    return PurgeBasis.newBuilder()
        .setVersion(overtaken ? asked : state.version())
        .setUnpurgedSamples(Math.max(0, state.head().getUnpurgedSamples() - spared))
        .setOvertaken(overtaken)
        .build();
  }

  /** How many samples lack something in the newest version that the ended records show. */
  static int count(List<SampleRecord> records, Predicate<SampleRecord> ended) {
    return count(records, ended, Losses::keepsAll);
  }

  /** The same for what the ranges' files hold. */
  static int countInFiles(List<SampleRecord> records, Predicate<SampleRecord> ended) {
    return count(records, ended, Losses::keepsTracks);
  }

  private static int count(
      List<SampleRecord> records,
      Predicate<SampleRecord> ended,
      BiPredicate<SampleRecord, SampleRecord> keeps) {
    Map<Integer, SampleRecord> newest =
        Maps.uniqueIndex(
            records.stream().filter(r -> r.getUntilVersion() == 0).toList(), SampleRecord::getId);
    return (int)
        records.stream()
            .filter(ended)
            .filter(
                old ->
                    !newest.containsKey(old.getId()) || !keeps.test(newest.get(old.getId()), old))
            .mapToInt(SampleRecord::getId)
            .distinct()
            .count();
  }

  private static boolean keepsAll(SampleRecord next, SampleRecord old) {
    return Set.copyOf(next.getTagsList()).containsAll(old.getTagsList())
        && next.getAttributesMap().entrySet().containsAll(old.getAttributesMap().entrySet())
        && keepsTracks(next, old);
  }

  private static boolean keepsTracks(SampleRecord next, SampleRecord old) {
    return next.getTracksMap().entrySet().containsAll(old.getTracksMap().entrySet());
  }
}
