package org.seqshard.formats.regions;

import java.io.IOException;
import java.io.InputStream;
import java.util.function.Consumer;
import org.seqshard.common.Region;
import org.seqshard.formats.text.InputFile;

/** Where one sample's track comes from. */
public record TrackInput(InputFile file, RegionOptions options) {
  public RegionSummary read(ContigLengths contigs, Consumer<Region> regions) throws IOException {
    try (InputStream raw = file.open()) {
      return RegionReader.read(raw, file.name(), options, contigs, regions);
    }
  }
}
