package org.seqshard.query.gateway;

/** How a motif's places in the dictionaries are found. Every way gives the same answer. */
public enum Search {
  /** Whichever is expected to be cheaper. */
  AUTO,
  /** Through the suffix ranges, unless the motif is too short for seeds or too common to ship. */
  SEEK,
  /** Through each bin range's own suffixes, if the cohort is deep and the motif has seeds. */
  LOCAL,
  /** By reading the dictionaries. */
  SCAN
}
