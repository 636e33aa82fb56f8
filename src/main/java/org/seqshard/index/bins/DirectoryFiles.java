package org.seqshard.index.bins;

import static org.seqshard.index.store.FileFormat.LONG;

import com.carrotsearch.hppc.BitMixer;
import com.google.common.collect.Maps;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.store.FileOutput;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;

/**
 * DIRECTORIES files. A sample's {@link Directory} lives in the bin range of {@link #keyOf} its id.
 * The body is, for each sample in order of id:
 *
 * <pre>
 * long   the sample's id
 * long   the length of its directory
 * long   the length of the directory without its spelling
 * bytes  the directory
 * </pre>
 */
public final class DirectoryFiles {
  private static final int HEAD_BYTES = 3 * Long.BYTES;

  /** Where one sample's directory is. */
  public record Stored(int sample, StoredFile file, long offset, long bytes, long contigsBytes) {
    public MemorySegment read() {
      return file.read(offset, bytes);
    }

    /** Leaves the spelling unread, which in a soft-masked genome is most of the directory. */
    public ContigReader contigs() {
      return new ContigReader(file.read(offset, contigsBytes));
    }
  }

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
            out.writeLong(new ContigReader(directory).end());
            out.write(directory);
          });
      return Optional.of(out.finish());
    }
  }

  /** Keeps the directories of retained samples whose keys are {@code low} to {@code high - 1}. */
  public static Optional<FileRef> merge(
      List<StoredFile> files, int low, int high, IntPredicate retained, FileStore store) {
    SortedMap<Integer, Stored> kept = list(files);
    kept.keySet().removeIf(id -> keyOf(id) < low || keyOf(id) >= high || !retained.test(id));
    return write(Maps.transformValues(kept, Stored::read), store);
  }

  /** By sample id. Files of other kinds are passed over. */
  public static SortedMap<Integer, Stored> list(List<StoredFile> files) {
    SortedMap<Integer, Stored> bySample = new TreeMap<>();
    for (StoredFile file : files) {
      if (file.ref().getKind() == FileKind.DIRECTORIES) {
        for (long at = 0; at < file.size(); ) {
          MemorySegment head = file.read(at, HEAD_BYTES);
          int sample = (int) head.getAtIndex(LONG, 0);
          long bytes = head.getAtIndex(LONG, 1);
          at += HEAD_BYTES;
          bySample.put(sample, new Stored(sample, file, at, bytes, head.getAtIndex(LONG, 2)));
          at += bytes;
        }
      }
    }
    return bySample;
  }
}
