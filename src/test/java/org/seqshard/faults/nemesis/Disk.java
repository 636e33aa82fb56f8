package org.seqshard.faults.nemesis;

import java.nio.file.Path;

/** An ext4 file system of one node's own, in an image file beside its mount point. */
record Disk(Path mountPoint) {
  /** The journal commits when a program syncs, and otherwise hardly ever. */
  private static final String MOUNT = "mount -o loop,commit=600 \"$1.img\" \"$1\"";

  void create() {
    Shell.run(
        "mkdir \"$1\"; truncate -s 1G \"$1.img\"; mkfs.ext4 -q -m 0 \"$1.img\";" + MOUNT,
        mountPoint);
  }

  /** Takes all the space that is free now. */
  void fill() {
    Shell.run("! fallocate -l 1G \"$1/filler\"", mountPoint);
  }

  /** Every write then waits, for as long as it takes. */
  void freeze() {
    Shell.run("mountpoint -q \"$1\"; fsfreeze --freeze \"$1\"", mountPoint);
  }

  /** If it is frozen. */
  void thaw() {
    Shell.run("if mountpoint -q \"$1\"; then fsfreeze --unfreeze \"$1\" || :; fi", mountPoint);
  }

  void free() {
    Shell.run("rm \"$1/filler\"", mountPoint);
  }

  /**
   * The image holds what the kernel has written to the device, and lacks what is only in its cache.
   * So a copy of it, taken while mounted, is the disk after a loss of power.
   */
  void loseUnsyncedWrites() {
    Shell.run(
        "cp --sparse=always \"$1.img\" \"$1.cut\"; umount \"$1\"; mv \"$1.cut\" \"$1.img\";"
            + MOUNT,
        mountPoint);
  }
}
