package org.seqshard.common.api;

import org.jspecify.annotations.Nullable;

/** The genome whose coordinates an uploaded track uses. */
public sealed interface TrackTarget {
  /** The sample is named only for errors and to find its column in a VCF. */
  record OfUpload(String upload, @Nullable String sample) implements TrackTarget {}

  record OfSample(String name) implements TrackTarget {}
}
