package org.seqshard.index.range;

import java.util.ArrayList;
import java.util.List;
import org.seqshard.common.WorkMemory;
import org.seqshard.index.bins.SpellingsWriter;
import org.seqshard.index.dna.BinText;
import org.seqshard.index.marks.MarksBuilder;
import org.seqshard.index.marks.MarksIndex;
import org.seqshard.index.marks.TrackLayers;
import org.seqshard.index.regions.RegionFiles;
import org.seqshard.index.regions.TrackSlice;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.index.text.NewText;
import org.seqshard.index.text.TextBuilder;
import org.seqshard.index.text.TextIndex;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;

/** Writes the files, directories aside, that one build adds to a bin range. Not thread-safe. */
public final class BinRangeBuilder implements AutoCloseable {
  private final List<StoredFile> existingText;
  private final MarksIndex existingMarks;
  private final FileStore store;
  private final TextBuilder text;
  private final SpellingsWriter spellings;

  /** The existing files must be all of the range's, since new text goes where theirs ends. */
  public BinRangeBuilder(List<StoredFile> existing, FileStore store, NewText newText) {
    this.existingText = BinRange.ofKind(existing, FileKind.TEXT);
    this.existingMarks = new MarksIndex(BinRange.ofKind(existing, FileKind.MARKS));
    this.store = store;
    this.spellings = new SpellingsWriter(store);
    this.text = new TextBuilder(new TextIndex(existingText), store, newText);
  }

  /** Bins come in order of key, and must not change afterwards. */
  public void add(int sample, BinText bin) {
    text.add(sample, bin);
    spellings.add(sample, bin);
  }

  /**
   * Returns the new files, of which none is empty.
   *
   * @param tracks a slice of every track that the build gives to a sample, new or old, even if the
   *     slice is empty: marks also record where a sample has no regions
   */
  public List<FileRef> finish(List<TrackSlice> tracks) {
    List<FileRef> written = new ArrayList<>();
    text.finish().ifPresent(written::add);
    spellings.finish().ifPresent(written::add);
    WorkMemory.passing(() -> RegionFiles.build(tracks, store).ifPresent(written::add));
    if (!tracks.isEmpty()) {
      var holders = new TrackLayers();
      for (TrackSlice slice : tracks) {
        holders.add(slice.track(), slice.sample(), slice.generation());
      }
      List<StoredFile> files = new ArrayList<>(existingText);
      files.addAll(store.open(written));
      BinRange range = BinRange.open(files);
      WorkMemory.passing(
          () ->
              MarksBuilder.build(range.text(), existingMarks, range.regions(), holders, store)
                  .ifPresent(written::add));
    }
    return written;
  }

  @Override
  public void close() {
    try (spellings) {
      text.close();
    }
  }
}
