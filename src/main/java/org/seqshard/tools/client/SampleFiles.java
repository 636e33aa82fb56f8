package org.seqshard.tools.client;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.api.Change;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.sheet.Amendment;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.text.InputFile;

/** What a change says of one sample. Without a FASTA file, it amends a stored one. */
record SampleFiles(
    String name,
    @Nullable InputFile fasta,
    @Nullable List<String> tags,
    Map<String, String> attributes,
    Map<String, TrackInput> tracks) {
  /** The receipts of a sample's files. */
  record Sent(@Nullable String genome, Map<String, String> tracks) {
    List<String> receipts() {
      return Stream.concat(Stream.ofNullable(genome), tracks.values().stream()).toList();
    }
  }

  static SampleFiles of(SampleInput sample) {
    return new SampleFiles(
        sample.name(), sample.fasta(), sample.tags(), sample.attributes(), sample.tracks());
  }

  static SampleFiles of(Amendment amendment) {
    return new SampleFiles(
        amendment.name(), null, amendment.tags(), amendment.attributes(), amendment.tracks());
  }

  long bytes() {
    return (fasta == null ? 0 : fasta.bytes()) + Loader.bytes(tracks);
  }

  Change.Sample toChange(Sent sent) {
    return new Change.Sample(name, sent.genome(), tags, attributes, sent.tracks());
  }
}
