package org.seqshard.index.bins;

import com.carrotsearch.hppc.BitMixer;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.seqshard.index.dna.Candidate;
import org.seqshard.store.FileOutput;
import org.seqshard.store.FileStore;
import org.seqshard.store.StoredFile;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;

/**
 * DIRECTORIES files. A sample's {@link Directory} lives in the bin range of {@link #keyOf} its id.
 * The body is, for each sample in order of id:
 *
 * <pre>
 * long   the sample's id
 * long   the length of its directory
 * bytes  the directory
 * </pre>
 */
public final class DirectoryFiles {
  private static final int HEAD_BYTES = 2 * Long.BYTES;

  private DirectoryFiles() {}

  public static int keyOf(int sample) {
    return BitMixer.mix32(~sample) >>> (Integer.SIZE - Candidate.KEY_BITS);
  }

  /** Writes no file for no directories. */
  public static Optional<FileRef> write(
      SortedMap<Integer, MemorySegment> bySample, FileStore store) {
    if (bySample.isEmpty()) {
      return Optional.empty();
    }
    try (FileOutput out = store.create(FileKind.DIRECTORIES)) {
      bySample.forEach(
          (sample, directory) -> {
            out.writeLong(sample);
            out.writeLong(directory.byteSize());
            out.write(directory);
          });
      return Optional.of(out.finish());
    }
  }

  /** Keeps the directories of retained samples whose keys are {@code low} to {@code high - 1}. */
  public static Optional<FileRef> merge(
      List<StoredFile> files, int low, int high, IntPredicate retained, FileStore store) {
    return write(
        read(files, id -> low <= keyOf(id) && keyOf(id) < high && retained.test(id)), store);
  }

  /** The bytes of each directory, by sample id. Files of other kinds are passed over. */
  public static SortedMap<Integer, MemorySegment> read(List<StoredFile> files) {
    return read(files, _ -> true);
  }

  /** Like {@link #read(List)}, and reads no other directory than those wanted. */
  public static SortedMap<Integer, MemorySegment> read(
      List<StoredFile> files, IntPredicate wanted) {
    SortedMap<Integer, MemorySegment> bySample = new TreeMap<>();
    for (StoredFile file : files) {
      if (file.ref().getKind() == FileKind.DIRECTORIES) {
        for (long at = 0; at < file.size(); ) {
          int sample = (int) file.readLong(at);
          long bytes = file.readLong(at + Long.BYTES);
          if (wanted.test(sample)) {
            bySample.put(sample, file.read(at + HEAD_BYTES, bytes));
          }
          at += HEAD_BYTES + bytes;
        }
      }
    }
    return bySample;
  }
}
