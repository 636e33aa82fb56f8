package org.seqshard.index.text;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Optional;
import org.seqshard.index.store.FileOutput;
import org.seqshard.index.store.FileStore;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;

/**
 * Writes a TEXT file.
 *
 * <pre>
 * parts      in order of family key
 * directory  a part with columns: each part's key, the number of its label, an empty column, and
 *            its start (then the last one's end); labels as in {@link Names}
 * trailer    where the directory starts (8)
 * </pre>
 */
final class PartFileWriter implements AutoCloseable {
  private final FileOutput out;
  private final PartWriter directory = new PartWriter();
  private final LongArrayList keys = directory.numbers();
  private final LongArrayList labels = directory.numbers();
  private final LongArrayList starts;
  private final Names.Writer labelNames;

  PartFileWriter(FileStore store, FileKind kind) {
    this.out = store.create(kind);
    // Format 3 had a column here, and a migration opens its files with the same reader.
    var _ = directory.numbers();
    this.starts = directory.numbers();
    this.labelNames = new Names.Writer(directory);
  }

  void write(int key, String label, PartWriter part) {
    begin(key, label);
    part.writeTo(out);
  }

  void copy(int key, String label, Part part) {
    begin(key, label);
    out.write(part.bytes());
  }

  private void begin(int key, String label) {
    if (!keys.isEmpty() && key < keys.get(keys.size() - 1)) {
      throw new IllegalArgumentException("family " + key + " is out of order");
    }
    keys.add(key);
    labels.add(labelNames.number(label));
    starts.add(out.position());
  }

  /** The file, unless it has no parts. */
  Optional<FileRef> finish() {
    if (keys.isEmpty()) {
      return Optional.empty();
    }
    long directoryStart = out.position();
    starts.add(directoryStart);
    directory.writeTo(out);
    out.writeLong(directoryStart);
    return Optional.of(out.finish());
  }

  @Override
  public void close() {
    out.close();
  }
}
