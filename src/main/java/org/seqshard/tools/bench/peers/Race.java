package org.seqshard.tools.bench.peers;

/** A part of the comparison that can be run without the others. */
public enum Race {
  MOTIFS,
  CENSUS,
  REPEATS,
  JOIN,
  LOAD,
  TRAFFIC,
  SIZE
}
