package org.seqshard.formats.sheet;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * The samples of one batch.
 *
 * @param trackNames every track that has a column, whether or not any sample has a file for it
 */
public record SampleSheet(List<SampleInput> samples, List<String> trackNames) {
  /** Without what a sheet leaves out around a cell. */
  public static String trimmed(String text) {
    return SheetTable.INVISIBLE.trimFrom(text);
  }

  /**
   * Reads a TSV or CSV sheet, or refuses it with all its problems, one a line. The files that it
   * names must exist, but only a FASTA that is split into samples is read now.
   */
  public static SampleSheet read(Path path) throws IOException {
    return new SheetParser(path).samples();
  }

  /** Reads a sheet that has no fasta column. */
  public static List<Amendment> readAmendments(Path path) throws IOException {
    return new SheetParser(path).amendments();
  }
}
