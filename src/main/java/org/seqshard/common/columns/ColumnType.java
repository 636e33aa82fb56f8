package org.seqshard.common.columns;

/** The type of a result column, and so the class of its values. */
public enum ColumnType {
  /** {@code Long}. */
  INTEGER,
  /** {@code Double}. */
  REAL,
  /** {@code Boolean}. */
  BOOLEAN,
  /** {@code String}. */
  TEXT,
  /** {@code Locus}. */
  LOCUS,
  /** {@code List<String>}. */
  LIST,
  /** {@code Map<String, String>}. */
  MAP
}
