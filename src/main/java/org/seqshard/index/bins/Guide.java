package org.seqshard.index.bins;

/**
 * Says in which families earlier genomes put their landmarks, so that a variant which makes or
 * breaks an anchor does not send known text to a new family. It is only advice: any answer of the
 * right length gives a valid cut.
 */
public interface Guide {
  /** The home of a landmark that has none. */
  int NOWHERE = 0;

  /**
   * Returns the home of each landmark.
   *
   * @param landmarks the hashes of consecutive landmarks
   * @param proposed the home that the genome's own anchors would give each
   */
  int[] homes(int[] landmarks, int[] proposed);
}
