package org.seqshard.index.store;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;

/** Maps whole files. The mappings of one file share its cached pages, and end once unreachable. */
final class Mappings {
  private static final int POSIX_MADV_RANDOM = 1;

  @SuppressWarnings("restricted")
  private static final MethodHandle POSIX_MADVISE =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("posix_madvise"),
              FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

  private Mappings() {}

  /** A page that is not cached is read with its neighbours: up to 8 MB on some disks. */
  static MemorySegment readingAhead(FileChannel file) throws IOException {
    Arena arena = Arena.ofAuto();
    MappingBudget.OF_PROCESS.takeUntilUnreachable(arena.scope());
    return file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena);
  }

  /** A page that is not cached is read alone. A system that refuses the advice is only slower. */
  static MemorySegment pageByPage(FileChannel file) throws IOException {
    MemorySegment mapping = readingAhead(file);
    try {
      int _ = (int) POSIX_MADVISE.invokeExact(mapping, mapping.byteSize(), POSIX_MADV_RANDOM);
    } catch (Throwable e) {
      throw new IOException("Cannot call posix_madvise.", e);
    }
    return mapping;
  }
}
