package org.seqshard.formats.fasta;

import java.io.IOException;

/** Takes the records of a FASTA file as they are read. */
public interface FastaSink {
  /** For a file that is only checked and measured. */
  FastaSink NOWHERE =
      new FastaSink() {
        @Override
        public void contig(String name, String header, long line) {}

        @Override
        public void letters(byte[] letters, int from, int to) {}

        @Override
        public void endContig() {}
      };

  /**
   * Starts a contig.
   *
   * @param name the first word of the header, unique in the file
   * @param header the whole line without its {@code >} and its line end
   */
  void contig(String name, String header, long line) throws IOException;

  /**
   * The next letters: IUPAC codes, U or X, in the case they had. The array is used again after the
   * call.
   */
  void letters(byte[] letters, int from, int to) throws IOException;

  /**
   * Takes the letters from an index on, and returns the index of the first byte that is none, or
   * the limit. A sink that has to look at each letter anyway can spare the reader that work.
   */
  default int takeLetters(byte[] text, int from, int limit) throws IOException {
    int end = FastaReader.endOfLetters(text, from, limit);
    if (end > from) {
      letters(text, from, end);
    }
    return end;
  }

  void endContig() throws IOException;
}
