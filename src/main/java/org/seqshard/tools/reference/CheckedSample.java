package org.seqshard.tools.reference;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.seqshard.common.Region;
import org.seqshard.formats.fasta.FastaSink;
import org.seqshard.formats.regions.ContigLengths;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.wire.SampleRecord;
import org.seqshard.wire.TrackRecord;

/** A sample whose FASTA has been read once, and so is known to be sound. */
record CheckedSample(SampleInput input, Map<String, Long> contigs) {
  static CheckedSample of(SampleInput input) {
    try {
      return new CheckedSample(input, input.readFasta(FastaSink.NOWHERE));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Empty if the sample lacks the track. */
  List<Region> readTrack(String track) {
    List<Region> regions = new ArrayList<>();
    TrackInput file = input.tracks().get(track);
    if (file != null) {
      try {
        file.read(ContigLengths.of(input.name(), contigs), regions::add);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
    return regions;
  }

  /** Reads every track, so a file that a load would refuse is refused here too. */
  SampleRecord.Builder describe() {
    var description =
        SampleRecord.newBuilder()
            .setName(input.name())
            .addAllTags(input.tags())
            .putAllAttributes(input.attributes())
            .setContigs(contigs.size())
            .setBases(contigs.values().stream().mapToLong(Long::longValue).sum());
    for (String track : input.tracks().keySet()) {
      description.putTracks(
          track, TrackRecord.newBuilder().setRegions(readTrack(track).size()).build());
    }
    return description;
  }
}
