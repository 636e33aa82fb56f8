package org.seqshard.index.store;

import static org.seqshard.index.store.FileFormat.BLOCK_BYTES;
import static org.seqshard.index.store.FileFormat.FOOTER_BYTES;
import static org.seqshard.index.store.FileFormat.HEADER_BYTES;
import static org.seqshard.index.store.FileFormat.INT;
import static org.seqshard.index.store.FileFormat.LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.commons.io.function.IOFunction;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.FileRef;

/**
 * A mapped file. It stays readable while it is reachable, even once deleted. Thread-safe.
 *
 * <p>Its bytes can change at any time, since the system reads dropped pages from the disk again. So
 * each request checks what it reads, and keeps for later requests only copies on the heap. Offsets
 * are the writer's positions. A check that fails throws UNAVAILABLE.
 */
public final class StoredFile {
  /** What the views of one opening share. */
  private record Source(
      FileRef ref,
      Path file,
      @Nullable Object inode,
      long modifiedMillis,
      MemorySegment whole,
      AtomicBoolean foundDamaged,
      Runnable onDamage) {}

  /** Any disk reads so much at once. A longer wait for a page would hold up the collector. */
  private static final int LOAD_BYTES = 120 << 10;

  /** A larger file may not be read again within the deadline of one chunk. */
  private static final long CHECKED_WITH_FOOTER_BYTES = 512 << 20;

  private final Source source;
  private final MemorySegment mapping;
  private final MemorySegment body;
  private final MemorySegment checksums;

  static StoredFile map(FileRef ref, Path path, Runnable onDamage) throws IOException {
    return map(ref, path, onDamage, Mappings::readingAhead);
  }

  /** Maps the file only while the reader runs, which must keep none of its bytes. */
  public static void readOnce(
      FileRef ref, Path path, Runnable onDamage, Consumer<StoredFile> reader) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      StoredFile file =
          map(ref, path, onDamage, c -> c.map(FileChannel.MapMode.READ_ONLY, 0, c.size(), arena));
      Optional<String> damage = file.frameDamage();
      if (damage.isPresent()) {
        throw file.damaged(damage.get());
      }
      reader.accept(file);
    }
  }

  private static StoredFile map(
      FileRef ref, Path path, Runnable onDamage, IOFunction<FileChannel, MemorySegment> mapper)
      throws IOException {
    var attributes = Files.readAttributes(path, BasicFileAttributes.class);
    try (var channel = FileChannel.open(path)) {
      MemorySegment whole = mapper.apply(channel);
      return new StoredFile(
          new Source(
              ref,
              path,
              attributes.fileKey(),
              attributes.lastModifiedTime().toMillis(),
              whole,
              new AtomicBoolean(),
              onDamage),
          whole);
    }
  }

  private StoredFile(Source source, MemorySegment mapping) {
    this.source = source;
    this.mapping = mapping;
    // A file too short for its frame gets an empty body, and fails in damage().
    long start = Math.min(HEADER_BYTES, mapping.byteSize());
    long framed = Math.max(0, mapping.byteSize() - HEADER_BYTES - FOOTER_BYTES);
    long blocks = Math.ceilDiv(framed, BLOCK_BYTES + Integer.BYTES);
    this.body = mapping.asSlice(start, Math.max(0, framed - blocks * Integer.BYTES));
    this.checksums = mapping.asSlice(start + body.byteSize(), framed - body.byteSize());
  }

  public FileRef ref() {
    return source.ref;
  }

  /** The same file, for a reader that goes through much of it in order. */
  public StoredFile readingAhead() {
    return new StoredFile(source, source.whole);
  }

  /** The same file through a second mapping, which does not read ahead. */
  StoredFile mapPageByPage() throws IOException {
    try (var channel = FileChannel.open(source.file)) {
      return new StoredFile(source, Mappings.pageByPage(channel));
    }
  }

  /**
   * Brings a stretch into the system's cache, and touches it through this mapping. Returns about
   * how many bytes of it were not there.
   */
  public long load(long from, long to) {
    long missing = 0;
    for (long at = from; at < to; at += LOAD_BYTES) {
      MemorySegment step = mapping.asSlice(HEADER_BYTES + at, Math.min(LOAD_BYTES, to - at));
      missing += step.asSlice(step.byteSize() / 2, 1).isLoaded() ? 0 : step.byteSize();
      step.load();
    }
    return missing;
  }

  /** The same for all of it, with its checksums. */
  public long loadAll() {
    return load(0, body.byteSize() + checksums.byteSize());
  }

  /** How many bytes the writer wrote. */
  public long size() {
    return body.byteSize();
  }

  /** A stretch, checked now. It is for this request only. */
  public MemorySegment read(long offset, long bytes) {
    check(offset, bytes);
    return body.asSlice(offset, bytes);
  }

  /** All that the writer wrote, checked now. It is for this request only. */
  public MemorySegment readAll() {
    return read(0, size());
  }

  public int readInt(long offset) {
    check(offset, Integer.BYTES);
    return body.get(INT, offset);
  }

  public long readLong(long offset) {
    check(offset, Long.BYTES);
    return body.get(LONG, offset);
  }

  /** Checks the blocks that a stretch touches, at 25 to 50 ns each. */
  public void check(long offset, long bytes) {
    Objects.checkFromIndexSize(offset, bytes, body.byteSize());
    long passed = BlockBatch.passedUpTo(this, offset, offset + bytes);
    for (long block = passed / BLOCK_BYTES; block * BLOCK_BYTES < offset + bytes; block++) {
      int expected = checksums.get(INT, block * Integer.BYTES);
      int actual = BlockChecksums.of(body, block);
      if (expected != actual) {
        throw damaged(
            "expected checksum %08x for block %d, found %08x".formatted(expected, block, actual));
      }
    }
  }

  /** Checks the whole file, frame and all, faster than {@link #readAll} does. */
  public void checkWhole() {
    Optional<String> damage = damage();
    if (damage.isPresent()) {
      throw damaged(damage.get());
    }
  }

  /**
   * Starts the load of the checksum that a {@link #check} at this offset will need. Keep the
   * result, or the compiler drops the load.
   */
  public int touchChecksum(long offset) {
    return checksums.get(INT, offset / BLOCK_BYTES * Integer.BYTES);
  }

  /**
   * For loops that {@link #check} each stretch themselves before an answer depends on it, and for
   * structures with checksums of their own. It starts at a multiple of 64 bytes.
   */
  public MemorySegment unchecked() {
    return body;
  }

  /**
   * A copy of a stretch of the file with its frame, checked. The footer takes a reading of the
   * whole file, which a copy that has come so far finds in the cache.
   */
  public byte[] copyOfWhole(long offset, int bytes) {
    if (offset < HEADER_BYTES && !hasSoundHeader()) {
      throw damaged("its header has changed");
    }
    if (offset + bytes == mapping.byteSize() && size() <= CHECKED_WITH_FOOTER_BYTES) {
      checkWhole();
    }
    long from = Math.clamp(offset - HEADER_BYTES, 0, size());
    long to = Math.clamp(offset + bytes - HEADER_BYTES, 0, size());
    load(from, to);
    if (!isReleasedFormat() && from < to) {
      check(from, to - from);
    }
    return source.whole.asSlice(offset, bytes).toArray(FileFormat.BYTE);
  }

  private boolean hasSoundHeader() {
    MemorySegment zeros = mapping.asSlice(16, HEADER_BYTES - 16);
    return frameDamage().isEmpty()
        && (formatVersion() == FileFormat.VERSION || isReleasedFormat())
        && zeros.mismatch(MemorySegment.ofArray(new byte[HEADER_BYTES - 16])) < 0;
  }

  /** The file with its frame, unchecked: whoever receives a copy verifies it. */
  public MemorySegment whole() {
    return source.whole;
  }

  /**
   * False once a check has failed, or anything has written to the file or deleted it. Costs one
   * system call.
   */
  public boolean untouched() {
    try {
      var now = Files.readAttributes(source.file, BasicFileAttributes.class);
      // A cut or a swap may keep the file's time, if only by falling in the same tick.
      return !source.foundDamaged.get()
          && now.lastModifiedTime().toMillis() == source.modifiedMillis
          && now.size() == source.whole.byteSize()
          && Objects.equals(now.fileKey(), source.inode);
    } catch (IOException _) {
      return false;
    }
  }

  /** Notes that the file is damaged, so that it gets replaced, and returns the error to throw. */
  public SeqshardException damaged(String how) {
    source.foundDamaged.set(true);
    source.onDamage.run();
    return new SeqshardException(
        ErrorCode.UNAVAILABLE, "File " + source.file + " is damaged: " + how + ".");
  }

  /** Reads the whole file, and says what is wrong with it, if anything. */
  Optional<String> damage() {
    return frameDamage().or(this::contentDamage);
  }

  /** What is wrong with the size or the header, if anything. Reads one page. */
  Optional<String> frameDamage() {
    long size = mapping.byteSize();
    if (size != ref().getBytes()) {
      return Optional.of("expected %d bytes, found %d".formatted(ref().getBytes(), size));
    }
    if (mapping.get(LONG, 0) != FileFormat.MAGIC || mapping.get(INT, 8) != ref().getKindValue()) {
      return Optional.of("expected a file of kind " + ref().getKind());
    }
    return Optional.empty();
  }

  private Optional<String> contentDamage() {
    long footer = whole().byteSize() - FOOTER_BYTES;
    int expected = whole().get(INT, footer);
    int actual = FileFormat.checksum(whole().asSlice(0, footer));
    return expected == actual
        ? Optional.empty()
        : Optional.of("expected checksum %08x, found %08x".formatted(expected, actual));
  }

  /** Whether release 0.1.0 wrote it, so that only {@code index.released} can read its body. */
  public boolean isReleasedFormat() {
    return formatVersion() == FileFormat.RELEASED_VERSION;
  }

  int formatVersion() {
    return mapping.get(INT, 12);
  }
}
