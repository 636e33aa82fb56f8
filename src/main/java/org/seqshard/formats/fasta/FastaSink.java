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

  void endContig() throws IOException;
}
