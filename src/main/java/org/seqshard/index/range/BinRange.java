package org.seqshard.index.range;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjIntConsumer;
import org.seqshard.index.bins.Spellings;
import org.seqshard.index.dna.BinText;
import org.seqshard.index.marks.MarksIndex;
import org.seqshard.index.regions.RegionIndex;
import org.seqshard.index.released.ReleasedBlock;
import org.seqshard.index.store.StoredFile;
import org.seqshard.index.text.Block;
import org.seqshard.index.text.Dictionary;
import org.seqshard.index.text.FamilyText;
import org.seqshard.index.text.TextIndex;
import org.seqshard.index.text.TiledBin;
import org.seqshard.wire.FileKind;

/** All the files of a bin range, opened for reading. Immutable and thread-safe. */
public record BinRange(
    List<StoredFile> textFiles,
    MarksIndex marks,
    RegionIndex regions,
    List<StoredFile> spellingFiles) {
  /** The files' order has no effect on any answer. */
  public static BinRange open(List<StoredFile> files) {
    return new BinRange(
        ofKind(files, FileKind.TEXT),
        new MarksIndex(ofKind(files, FileKind.MARKS)),
        RegionIndex.open(ofKind(files, FileKind.REGIONS)),
        ofKind(files, FileKind.SPELLINGS));
  }

  /** A new reader, for one request. */
  public TextIndex text() {
    return new TextIndex(textFiles);
  }

  static List<StoredFile> ofKind(List<StoredFile> files, FileKind kind) {
    return files.stream().filter(file -> file.ref().getKind() == kind).toList();
  }

  /** One stored bin as it was loaded. */
  public Optional<BinText> text(int key, int sample, int ordinal) {
    FamilyText family = text().family(key);
    for (Block block : family.blocks()) {
      List<TiledBin> found =
          block.decode(
              lane -> block.sample(lane) == sample && block.lanes().ordinal(lane) == ordinal);
      if (!found.isEmpty()) {
        BinText text = found.getFirst().text(family.dictionary());
        return Optional.of(text.spelled(new Spellings(spellingFiles).of(sample, text.bin())));
      }
    }
    return Optional.empty();
  }

  /**
   * Gives the sink each bin that these samples have in a family, with its sample and no spelling.
   */
  public void texts(int key, BitSet samples, ObjIntConsumer<BinText> sink) {
    FamilyText family = text().family(key);
    Dictionary dictionary = family.dictionary();
    if (!family.releasedBlocks().isEmpty()) {
      family
          .releasedBlocks()
          .forEach(b -> new ReleasedBlock(key, b, dictionary).texts(samples, sink));
      return;
    }
    for (Block block : family.blocks()) {
      block.decode(lane -> samples.get(block.sample(lane))).stream()
          .sorted(Comparator.comparingInt(TiledBin::sample))
          .forEach(bin -> sink.accept(bin.text(dictionary), bin.sample()));
    }
  }
}
