package org.seqshard.tools.cli;

import java.util.List;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.Settings;
import picocli.CommandLine.Option;

/** The settings that are fixed when a cluster is created. */
final class SettingsOptions {
  @Option(
      names = "--copies",
      paramLabel = "N",
      description = "Synced copies that a load needs: 2, or 1 for one node.")
  private int copies = 2;

  @Option(
      names = "--range-bytes",
      paramLabel = "N",
      description = "A range splits beyond this size (${DEFAULT-VALUE}).")
  private long rangeBytes = 256 << 20;

  @Option(
      names = "--bin-radius",
      paramLabel = "N",
      description = "Least distance between anchors, in bases (${DEFAULT-VALUE}).")
  private int binRadius = 16_384;

  @Option(
      names = "--halo",
      paramLabel = "N",
      description = "A bin holds the regions within this many bases (${DEFAULT-VALUE}).")
  private int halo = 8_192;

  @Option(
      names = "--stride",
      paramLabel = "N",
      description = "The suffix array holds every Nth position (${DEFAULT-VALUE}).")
  private int stride = 4;

  @Option(
      names = "--deep-at",
      paramLabel = "N",
      description = "Index by differences once N samples share the text (0: by its size).")
  private int deepAt;

  Settings settings() {
    require("--copies", copies, 1, 2);
    require("--range-bytes", rangeBytes, 1024, 1L << 40);
    require("--bin-radius", binRadius, 32, 1 << 17);
    require("--halo", halo, 0, 1 << 20);
    require("--stride", stride, 1, 6);
    require("--deep-at", deepAt, 0, Integer.MAX_VALUE);
    return Settings.newBuilder()
        .setMinCopies(copies)
        .setRangeBytes(rangeBytes)
        .setBinRadius(binRadius)
        .setHalo(halo)
        .setStride(stride)
        .setDeepAt(deepAt)
        .build();
  }

  /** The same options, for a node's command line. */
  List<String> arguments() {
    return List.of(
        "--copies=" + copies,
        "--range-bytes=" + rangeBytes,
        "--bin-radius=" + binRadius,
        "--halo=" + halo,
        "--stride=" + stride,
        "--deep-at=" + deepAt);
  }

  static void require(String option, long value, long least, long most) {
    if (value < least || value > most) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT, "%s must be from %d to %d.".formatted(option, least, most));
    }
  }
}
