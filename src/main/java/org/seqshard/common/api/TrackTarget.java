package org.seqshard.common.api;

/** The genome whose coordinates an uploaded track uses. */
public sealed interface TrackTarget {
  record OfUpload(String upload) implements TrackTarget {}

  record OfSample(String name) implements TrackTarget {}
}
