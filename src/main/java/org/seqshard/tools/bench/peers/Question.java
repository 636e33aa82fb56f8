package org.seqshard.tools.bench.peers;

/** A query, and the baseline's answer for the first so many samples. */
record Question(String work, String sql, RowSet expected, int samples) {}
