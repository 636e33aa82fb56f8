package org.seqshard.ingest.build;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.seqshard.index.marks.TrackLayers;
import org.seqshard.index.regions.Retained;
import org.seqshard.wire.SampleRecord;

/** The samples and tracks that some records show, in the terms that merges and rebuilds take. */
public final class VisibleRecords implements Retained {
  private final BitSet samples = new BitSet();
  private final TrackLayers holders = new TrackLayers();
  private final Set<Content> contents = new HashSet<>();

  private record Content(String track, int sample, int generation) {}

  public VisibleRecords(List<SampleRecord> records) {
    for (SampleRecord record : records) {
      samples.set(record.getId());
      record
          .getTracksMap()
          .forEach(
              (name, track) -> {
                holders.add(name, record.getId(), track.getGeneration());
                contents.add(new Content(name, record.getId(), track.getGeneration()));
              });
    }
  }

  public BitSet samples() {
    return samples;
  }

  TrackLayers holders() {
    return holders;
  }

  @Override
  public boolean test(String track, int sample, int generation) {
    return contents.contains(new Content(track, sample, generation));
  }
}
