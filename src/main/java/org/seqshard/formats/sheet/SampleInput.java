package org.seqshard.formats.sheet;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import org.seqshard.formats.fasta.FastaReader;
import org.seqshard.formats.fasta.FastaSink;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.text.InputFile;

/**
 * One sample as a user brings it, from a sheet or a generator.
 *
 * @param tags each once, in the order given
 * @param tracks by name; a track whose cell was empty is absent
 */
public record SampleInput(
    String name,
    List<String> tags,
    Map<String, String> attributes,
    InputFile fasta,
    Map<String, TrackInput> tracks) {

  /** Returns the length of each contig. */
  public Map<String, Long> readFasta(FastaSink sink) throws IOException {
    try (InputStream raw = fasta.open()) {
      return FastaReader.read(raw, fasta.name(), sink);
    }
  }
}
