package org.seqshard.common.api;

/** A staged track; {@code skipped} counts the rows on contigs that the sample lacks. */
public record TrackReceipt(String upload, long regions, long skipped) {}
