package org.seqshard.common.columns;

/** The name and type of a result column. */
public record Heading(String name, ColumnType type) {}
