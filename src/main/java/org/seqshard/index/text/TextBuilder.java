package org.seqshard.index.text;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.dna.BinText;
import org.seqshard.index.store.FileStore;
import org.seqshard.wire.FileRef;

/** Tiles new bins against a range's dictionaries, one family at a time, into a new TEXT file. */
public final class TextBuilder implements AutoCloseable {
  private record Family(int key, GrowingDictionary dictionary, Tiler tiler) {}

  private final TextIndex existing;
  private final NewText newText;
  private final TextFileWriter file;
  private @Nullable Family family;

  public TextBuilder(TextIndex existing, FileStore store, NewText newText) {
    this.existing = existing;
    this.newText = newText;
    this.file = new TextFileWriter(store);
  }

  /** Bins come in order of key. */
  public void add(int sample, BinText text) {
    int key = text.bin().key();
    if (family == null || key != family.key()) {
      endFamily();
      var dictionary = new GrowingDictionary(key, existing.family(key).dictionary());
      family = new Family(key, dictionary, new Tiler(key, dictionary, newText));
    }
    file.addBin(family.tiler().tile(sample, text));
  }

  private void endFamily() {
    if (family != null && family.dictionary().hasGrown()) {
      file.addChunk(family.key(), family.dictionary().newChunk());
    }
  }

  /** The file, unless there were no bins. */
  public Optional<FileRef> finish() {
    endFamily();
    return file.finish();
  }

  @Override
  public void close() {
    file.close();
  }
}
