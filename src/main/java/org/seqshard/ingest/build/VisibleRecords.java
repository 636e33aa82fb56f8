package org.seqshard.ingest.build;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import org.seqshard.common.WorkMemory;
import org.seqshard.index.marks.TrackLayers;
import org.seqshard.index.regions.Retained;
import org.seqshard.wire.SampleRecord;

/** The samples and tracks that some records show, in the terms that merges and rebuilds take. */
public final class VisibleRecords implements Retained {
  private static final int CONTENT_BYTES = 80;

  private final BitSet samples = new BitSet();
  private final List<SampleRecord> records;

  /** Without those that have the same tracks as the one before. */
  private final ListMultimap<Integer, SampleRecord> byId = ArrayListMultimap.create();

  public VisibleRecords(List<SampleRecord> records) {
    this.records = records;
    for (SampleRecord record : records) {
      samples.set(record.getId());
      List<SampleRecord> earlier = byId.get(record.getId());
      if (earlier.isEmpty() || !earlier.getLast().getTracksMap().equals(record.getTracksMap())) {
        earlier.add(record);
      }
    }
  }

  public BitSet samples() {
    return samples;
  }

  TrackLayers holders() {
    var holders = new TrackLayers();
    WorkMemory.take(
        (long) CONTENT_BYTES
            * byId.asMap().values().stream().mapToInt(VisibleRecords::mostTracks).sum());
    for (SampleRecord record : records) {
      record
          .getTracksMap()
          .forEach((name, track) -> holders.add(name, record.getId(), track.getGeneration()));
    }
    return holders;
  }

  private static int mostTracks(Collection<SampleRecord> ofSample) {
    return ofSample.stream().mapToInt(SampleRecord::getTracksCount).max().orElse(0);
  }

  @Override
  public boolean test(String track, int sample, int generation) {
    for (SampleRecord record : byId.get(sample)) {
      var content = record.getTracksMap().get(track);
      if (content != null && content.getGeneration() == generation) {
        return true;
      }
    }
    return false;
  }
}
