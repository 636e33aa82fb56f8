package org.seqshard.tools.client;

import java.util.ArrayList;
import java.util.List;
import org.seqshard.formats.text.InputFile;

/** What a user is told of a region file that loads, but perhaps not as expected. */
final class Remarks {
  private Remarks() {}

  static List<String> on(String sample, InputFile file, long regions, long skipped) {
    List<String> remarks = new ArrayList<>();
    if (skipped > 0) {
      remarks.add(
          "%s: skipped %,d rows for sample %s, as the track's options ask."
              .formatted(file.name(), skipped, sample));
    }
    if (regions == 0) {
      remarks.add("%s: has zero regions for sample %s.".formatted(file.name(), sample));
    }
    return remarks;
  }
}
