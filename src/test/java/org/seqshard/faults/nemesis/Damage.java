package org.seqshard.faults.nemesis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.seqshard.index.store.BitRot;

/** Spoils files in place. */
final class Damage {
  /** In a Raft log, the rest is padding. */
  private static final int REACH_BYTES = 1 << 16;

  private static final int FLIPS_A_FILE = 4;
  private static final int TEMPLATE_FILES = 4;

  private interface Harm {
    /** Returns what was done. */
    String to(Path file, RandomGenerator random) throws IOException;
  }

  private Damage() {}

  /** Inverts a byte in some files under the folder, cuts some short and deletes some. */
  static void inflict(Machine machine, String subfolder, int files, RandomGenerator random) {
    harm(machine, subfolder, files, random, Damage::spoil);
  }

  /** Flips a few bits in some stored files, and leaves their sizes and times as they were. */
  static void flipSilently(Machine machine, int files, RandomGenerator random) {
    harm(machine, "files", files, random, Damage::flip);
    harm(machine, "templates", TEMPLATE_FILES, random, Damage::flip);
  }

  private static void harm(
      Machine machine, String subfolder, int files, RandomGenerator random, Harm harm) {
    try (Stream<Path> walk = list(machine.folder().resolve(subfolder))) {
      List<Path> paths = walk.filter(p -> !p.toString().endsWith(".tmp")).sorted().toList();
      for (int i = 0; i < files && !paths.isEmpty(); i++) {
        Path path = paths.get(random.nextInt(paths.size()));
        machine.note(harm.to(path, random) + " " + path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Unlike a walk, this bears files that vanish meanwhile. */
  private static Stream<Path> list(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return Stream.of(path);
    }
    Stream.Builder<Path> found = Stream.builder();
    try (var children = Files.newDirectoryStream(path)) {
      for (Path child : children) {
        list(child).forEach(found);
      }
    } catch (NoSuchFileException _) {
      return Stream.empty();
    }
    return found.build();
  }

  private static String flip(Path path, RandomGenerator random) throws IOException {
    try {
      long[] bits = random.longs(FLIPS_A_FILE, 0, Files.size(path) * Byte.SIZE).toArray();
      for (long bit : bits) {
        BitRot.flip(path, bit);
      }
      return "flip bits " + Arrays.toString(bits);
    } catch (NoSuchFileException | UncheckedIOException e) {
      if (Files.exists(path)) {
        throw e;
      }
      return "already gone:";
    }
  }

  private static String spoil(Path path, RandomGenerator random) throws IOException {
    try (var file = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      long at = random.nextLong(Math.clamp(file.size(), 1, REACH_BYTES));
      return switch (random.nextInt(4)) {
        case 0 -> {
          Files.delete(path);
          yield "delete";
        }
        case 1 -> {
          file.truncate(at);
          yield "cut at " + at;
        }
        default -> {
          var one = ByteBuffer.allocate(1);
          file.read(one, at);
          file.write(ByteBuffer.wrap(new byte[] {(byte) ~one.get(0)}), at);
          yield "invert byte " + at;
        }
      };
    } catch (NoSuchFileException _) {
      return "already gone:";
    }
  }
}
