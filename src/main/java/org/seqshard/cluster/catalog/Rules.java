package org.seqshard.cluster.catalog;

import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.CatalogImage;

/**
 * What commands mean. A start replays the log, and must reach the very state that the log's writer
 * had, since files were deleted by it. So released rules never change: whatever alters a command's
 * outcome, or any field that it writes, goes behind {@link Draft#follows} and a new constant here.
 *
 * <p>The rules are numbered by the catalog's format. Each start begins a new log with a snapshot,
 * so that snapshot's format stamps every command after it.
 */
public enum Rules {
  FORMAT_1(1),
  FORMAT_2(2),
  FORMAT_3(3);

  public static final Rules NEWEST = FORMAT_3;

  final int format;

  Rules(int format) {
    this.format = format;
  }

  /** Those of the program that wrote the image. */
  public static Rules of(CatalogImage image) {
    for (Rules rules : values()) {
      if (rules.format == image.getFormat()) {
        return rules;
      }
    }
    throw new SeqshardException(
        ErrorCode.BAD_INPUT,
        "The catalog has format %d, and this program reads format %d. Upgrade the node."
            .formatted(image.getFormat(), NEWEST.format));
  }
}
