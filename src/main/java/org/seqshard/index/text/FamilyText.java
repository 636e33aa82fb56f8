package org.seqshard.index.text;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.List;
import org.seqshard.index.dna.Bases;

/** Where one family's dictionary and bins lie in a range's files. */
public final class FamilyText {
  private final int key;
  private final List<Part> chunks = new ArrayList<>();
  private final List<Part> blocks = new ArrayList<>();
  private final List<Part> releasedBlocks = new ArrayList<>(0);

  FamilyText(int key) {
    this.key = key;
  }

  void add(String label, Part part) {
    switch (label) {
      case Chunk.LABEL -> chunks.add(part);
      case Block.LABEL -> blocks.add(part);
      default -> releasedBlocks.add(part);
    }
  }

  /** The blocks that release 0.1.0 wrote, which only a rebuild can read. */
  public List<Part> releasedBlocks() {
    return releasedBlocks;
  }

  /** Asks for what {@link #dictionary}, {@link #blocks} and their covers read first. */
  public void fetchHeaders(Prefetch prefetch) {
    for (Part chunk : chunks) {
      chunk.fetchHeaders(Chunk.COLUMNS, prefetch);
    }
    for (Part block : blocks) {
      Block.fetchHeaders(block, prefetch);
    }
  }

  public Dictionary dictionary() {
    return new Dictionary(chunks);
  }

  /** New readers, for one thread. */
  public List<Block> blocks() {
    checkState(releasedBlocks.isEmpty(), "family %s has not been rebuilt", key);
    List<Block> opened = new ArrayList<>(blocks.size());
    for (Part block : blocks) {
      opened.add(new Block(key, block));
    }
    return opened;
  }

  /**
   * Tells a sink of every window that starts from one offset up to another, as the builds did that
   * added them. Variants that reach past these offsets come whole.
   */
  public void describe(int from, int to, NewText sink) {
    Dictionary dictionary = dictionary();
    for (Chunk chunk : dictionary.chunks()) {
      Packed bounds = chunk.bounds();
      int piece = Math.max(0, bounds.floor(0, bounds.size(), from));
      for (; piece + 1 < bounds.size() && bounds.get(piece) < to; piece++) {
        int first = Math.max(from, bounds.getInt(piece));
        int length = Math.min(to, bounds.getInt(piece + 1) - Edit.CONTEXT) + Edit.CONTEXT - first;
        if (length >= Bases.WINDOW) {
          long[] bases = new long[Bases.words(length)];
          for (int at = 0; at < length; at += Bases.WINDOW) {
            bases[at / Bases.WINDOW] = Packing.prefix(chunk.window(first + at), length - at);
          }
          sink.piece(key, first, bases, length);
        }
      }
    }
    var variants = new Variants(key, dictionary::window, sink);
    List<Block> opened = blocks();
    for (int block = 0; block < opened.size(); block++) {
      EditTable edits = opened.get(block).edits();
      for (int i = edits.first(from); i < edits.size(); i++) {
        Edit edit = edits.edit(edits.entry(i));
        if (edit.firstStart() >= to) {
          break;
        }
        if (edit.endStart() > from) {
          variants.addUnlessIn(opened.subList(0, block), edit);
        }
      }
    }
  }
}
