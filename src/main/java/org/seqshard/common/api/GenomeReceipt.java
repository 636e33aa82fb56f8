package org.seqshard.common.api;

/** A genome that a node has read, cut and staged; a commit names it by {@code upload}. */
public record GenomeReceipt(String upload, long contigs, long bases) {}
