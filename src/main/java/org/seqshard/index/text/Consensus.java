package org.seqshard.index.text;

import com.carrotsearch.hppc.ObjectIntHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.BinText;

/**
 * Founds a dictionary with the text that most of its first bins have. Were it one bin's, each of
 * that bin's own variants would be an edit in all the others, and would join those near it.
 */
final class Consensus {
  private static final int FEWEST_VOTERS = 3;

  private record Piece(int offset, long[] bases, int length) {}

  private Consensus() {}

  /** Appends it through a tiler whose dictionary is empty, unless the bins are too few. */
  static void found(List<BinText> bins, Tiler target) {
    if (bins.size() < FEWEST_VOTERS) {
      return;
    }
    // A bin of middling length is unlikely to be cut short or to hold an insertion.
    BinText model =
        bins.stream()
            .sorted(Comparator.comparingInt(BinText::length))
            .toList()
            .get(bins.size() / 2);
    List<Piece> pieces = new ArrayList<>();
    int key = model.bin().key();
    var dictionary = new GrowingDictionary(key, new Dictionary(List.of()));
    var isModel = new AtomicBoolean(true);
    var trial =
        new Tiler(
            key,
            dictionary,
            (_, offset, bases, length) -> {
              if (isModel.get()) {
                long[] copy = new long[Bases.words(length)];
                Packing.copy(bases, 0, length, copy);
                pieces.add(new Piece(offset, copy, length));
              }
            });
    var _ = trial.tile(0, model);
    isModel.set(false);
    List<Edit> usual = usualEdits(bins, trial);
    dictionary.release();
    int from = 0;
    for (Piece piece : pieces) {
      int to = from;
      while (to < usual.size() && usual.get(to).offset() < piece.offset + piece.length) {
        to++;
      }
      append(piece, usual.subList(from, to), target);
      from = to;
    }
  }

  /** In dictionary order. Any two have a carrier in common, so they do not overlap. */
  private static List<Edit> usualEdits(List<BinText> bins, Tiler trial) {
    var votes = new ObjectIntHashMap<Edit>();
    List<Edit> usual = new ArrayList<>();
    for (BinText bin : bins) {
      for (Edit edit : trial.tile(0, bin).edits) {
        if (votes.addTo(edit, 1) == bins.size() / 2 + 1) {
          usual.add(edit);
        }
      }
    }
    usual.sort(Comparator.comparingInt(Edit::offset));
    return usual;
  }

  private static void append(Piece piece, List<Edit> edits, Tiler target) {
    long[] text = new long[Bases.words(piece.length + Edit.MAX_BASES * edits.size())];
    int read = 0;
    int written = 0;
    for (Edit edit : edits) {
      int plain = edit.offset() - piece.offset - read;
      Packing.put(text, written, piece.bases, read, plain);
      Packing.put(text, written + plain, edit.letters());
      read += plain + edit.removed();
      written += plain + edit.added();
    }
    Packing.put(text, written, piece.bases, read, piece.length - read);
    var _ = target.append(text, written + piece.length - read);
  }
}
