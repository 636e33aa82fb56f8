package org.seqshard.common;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Steps that {@link Files} lacks. */
public final class Disk {
  private Disk() {}

  /** Makes a file's content, or a folder's names, survive a power loss. */
  public static void sync(Path fileOrFolder) throws IOException {
    try (var channel = FileChannel.open(fileOrFolder)) {
      channel.force(true);
    }
  }

  /** Like {@link #sync}, and the folders above too, any of which may be new. */
  public static void syncWithParents(Path folder) throws IOException {
    sync(folder);
    // One on another disk, or closed to this user, is none of this program's making.
    Object device = Files.getAttribute(folder, "unix:dev");
    Path above = folder.toRealPath().getParent();
    while (above != null
        && device.equals(Files.getAttribute(above, "unix:dev"))
        && Files.isWritable(above)
        && Files.isReadable(above)) {
      sync(above);
      above = above.getParent();
    }
  }

  /** Throws as a full disk would, if the folder's has fewer bytes free than are kept so. */
  public static void requireFree(Path folder, long keptBytes) throws IOException {
    if (folder.toFile().getUsableSpace() < keptBytes) {
      throw new IOException(
          "No space left on device, beyond the %d MB that the catalog needs"
              .formatted(keptBytes >> 20));
    }
  }

  /** Deletes the folder with all that it holds, if it exists. */
  public static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
