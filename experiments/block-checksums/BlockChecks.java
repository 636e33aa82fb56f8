import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;

/**
 * Times random reads of a mapped file, each after a check of the blocks that it touches.
 *
 * <pre>
 * head -c 1G /dev/urandom > random
 * java -Dway=COPY -Dblock=256 BlockChecks.java random
 * </pre>
 */
public class BlockChecks {
  enum Way {
    NONE,
    /** CRC-32C of the mapping itself. */
    DIRECT,
    /** CRC-32C of a copy in an array of the thread's own. */
    COPY,
    /** The same, copied word by word. */
    WORDS,
    /** Four lanes of multiply and rotate, in Java. */
    MULTIPLY
  }

  static final Way WAY = Way.valueOf(System.getProperty("way"));
  static final int BLOCK = Integer.getInteger("block");
  static final int READS = 400_000;
  static final long ODD = 0x9E3779B185EBCA87L;
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  static final ThreadLocal<byte[]> COPY = ThreadLocal.withInitial(() -> new byte[BLOCK]);

  public static void main(String[] args) throws IOException {
    try (var channel = FileChannel.open(Path.of(args[0]))) {
      var file = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
      file.load();
      System.out.printf("%-8s %4d", WAY, BLOCK);
      for (long span : new long[] {1 << 18, file.byteSize() / 10 * 9}) {
        for (int bytes : new int[] {64, 512, 4096}) {
          System.out.printf(" %6d", leastNanos(file, span, bytes));
        }
      }
      System.out.println("  ns a read of 64, 512 and 4096 bytes: in cache, then out of it");
    }
  }

  static long leastNanos(MemorySegment file, long span, int bytes) {
    var random = new SplittableRandom(1);
    long least = Long.MAX_VALUE;
    long seen = 0;
    for (int round = 0; round < 4; round++) {
      long start = System.nanoTime();
      for (int i = 0; i < READS; i++) {
        // Each read's place depends on the last, so that their misses do not overlap.
        seen = read(file, span, (random.nextLong(span - bytes) & -8) + (seen & 8), bytes);
      }
      least = Math.min(least, (System.nanoTime() - start) / READS);
    }
    return least;
  }

  static long read(MemorySegment file, long table, long at, int bytes) {
    long seen = 0;
    if (WAY != Way.NONE) {
      for (long block = at / BLOCK; block <= (at + bytes - 1) / BLOCK; block++) {
        int stored = file.get(JAVA_INT_UNALIGNED, table + block * Integer.BYTES);
        if (stored == checksum(file, block * BLOCK)) {
          seen += 8;
        }
      }
    }
    for (int i = 0; i < bytes; i += 64) {
      seen += file.get(JAVA_LONG_UNALIGNED, at + i);
    }
    return seen;
  }

  static int checksum(MemorySegment file, long at) {
    if (WAY == Way.MULTIPLY) {
      return multiply(file.asSlice(at, BLOCK));
    }
    var crc = new CRC32C();
    if (WAY == Way.DIRECT) {
      crc.update(file.asSlice(at, BLOCK).asByteBuffer());
    } else if (WAY == Way.WORDS) {
      byte[] copy = COPY.get();
      MemorySegment block = file.asSlice(at, BLOCK);
      for (int i = 0; i < BLOCK; i += Long.BYTES) {
        LONGS.set(copy, i, block.get(JAVA_LONG_UNALIGNED, i));
      }
      crc.update(copy, 0, BLOCK);
    } else {
      byte[] copy = COPY.get();
      MemorySegment.copy(file, JAVA_BYTE, at, copy, 0, BLOCK);
      crc.update(copy, 0, BLOCK);
    }
    return (int) crc.getValue();
  }

  static int multiply(MemorySegment block) {
    long a = 1;
    long b = 2;
    long c = 3;
    long d = 4;
    for (int i = 0; i < BLOCK; i += 32) {
      a = mix(a, block.get(JAVA_LONG_UNALIGNED, i));
      b = mix(b, block.get(JAVA_LONG_UNALIGNED, i + 8));
      c = mix(c, block.get(JAVA_LONG_UNALIGNED, i + 16));
      d = mix(d, block.get(JAVA_LONG_UNALIGNED, i + 24));
    }
    return Long.hashCode(mix(mix(mix(mix(0, a), b), c), d));
  }

  static long mix(long lane, long word) {
    return Long.rotateLeft((lane + word) * ODD, 31);
  }
}
