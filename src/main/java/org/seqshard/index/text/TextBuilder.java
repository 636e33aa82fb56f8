package org.seqshard.index.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.WorkMemory;
import org.seqshard.index.dna.BinText;
import org.seqshard.index.store.FileStore;
import org.seqshard.wire.FileRef;

/** Tiles new bins against a range's dictionaries, one family at a time, into a new TEXT file. */
public final class TextBuilder implements AutoCloseable {
  /** The most bins whose consensus founds a family. */
  private static final int FOUNDERS = 31;

  private record Family(int key, FamilyText stored, GrowingDictionary dictionary, Tiler tiler) {}

  private record Founder(int sample, BinText text) {}

  private final TextIndex existing;
  private final NewText newText;
  private final TextFileWriter file;

  /** The first bins of a family that has no text yet. */
  private final List<Founder> founders = new ArrayList<>();

  private final WorkMemory.Peak founderMemory = new WorkMemory.Peak();
  private @Nullable Family family;

  public TextBuilder(TextIndex existing, FileStore store, NewText newText) {
    this.existing = existing;
    this.newText = newText;
    this.file = new TextFileWriter(store, this::addVariants);
  }

  /** Bins come in order of key, and must not change afterwards. */
  public void add(int sample, BinText text) {
    int key = text.bin().key();
    if (family == null || key != family.key()) {
      endFamily();
      FamilyText stored = existing.family(key);
      var dictionary = new GrowingDictionary(key, stored.dictionary());
      family = new Family(key, stored, dictionary, new Tiler(key, dictionary, newText));
    }
    if (family.dictionary().length() > 0) {
      file.addBin(family.tiler().tile(sample, text));
      return;
    }
    founderMemory.reach((founders.size() + 1L) * (text.length() / 4 + 8L * text.gaps().length));
    founders.add(new Founder(sample, text));
    if (founders.size() == FOUNDERS) {
      found(family);
    }
  }

  private void found(Family founded) {
    Consensus.found(founders.stream().map(Founder::text).toList(), founded.tiler());
    founders.forEach(first -> file.addBin(founded.tiler().tile(first.sample(), first.text())));
    founders.clear();
  }

  /** Takes the edits of a block of the current family. Stored blocks have told of theirs. */
  private void addVariants(List<Edit> edits) {
    if (family == null || edits.isEmpty()) {
      return;
    }
    var variants = new Variants(family.key(), family.dictionary()::window, newText);
    List<Block> stored = family.stored().blocks();
    edits.forEach(edit -> variants.addUnlessIn(stored, edit));
  }

  private void endFamily() {
    if (family == null) {
      return;
    }
    found(family);
    file.endBlock();
    if (family.dictionary().hasGrown()) {
      file.addChunk(family.key(), family.dictionary().newChunk());
    }
    family.dictionary().release();
  }

  /** The file, unless there were no bins. */
  public Optional<FileRef> finish() {
    endFamily();
    family = null;
    return file.finish();
  }

  @Override
  public void close() {
    file.close();
  }
}
