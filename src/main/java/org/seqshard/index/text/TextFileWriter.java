package org.seqshard.index.text;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.seqshard.common.WorkMemory;
import org.seqshard.index.store.FileStore;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;

/**
 * Writes a TEXT file, a {@link PartFileWriter file of parts}: for each family, any number of {@link
 * BlockWriter blocks} of bins and {@link Chunk chunks} of its dictionary. A block may use chunks in
 * other files of its range.
 */
final class TextFileWriter implements AutoCloseable {
  private final PartFileWriter file;
  private final Consumer<List<Edit>> listener;
  private final WorkMemory.Peak memory = new WorkMemory.Peak();
  private BlockWriter block = new BlockWriter();
  private int blockKey;

  /** The listener is given the edits of each block that is made here, before it is written. */
  TextFileWriter(FileStore store, Consumer<List<Edit>> listener) {
    this.listener = listener;
    file = new PartFileWriter(store, FileKind.TEXT);
  }

  void addBin(TiledBin bin) {
    moveTo(bin.bin.key());
    block.add(bin);
    memory.reach(block.bytes());
    if (block.isFull()) {
      endBlock();
    }
  }

  void copyBlock(int key, Block whole) {
    moveTo(key);
    file.copy(key, Block.LABEL, whole.part());
  }

  void addChunk(int key, PartWriter chunk) {
    moveTo(key);
    file.write(key, Chunk.LABEL, chunk);
  }

  private void moveTo(int key) {
    if (key != blockKey) {
      endBlock();
      blockKey = key;
    }
  }

  void endBlock() {
    if (!block.isEmpty()) {
      listener.accept(block.edits());
      file.write(blockKey, Block.LABEL, block.finish());
      block = new BlockWriter();
    }
  }

  Optional<FileRef> finish() {
    endBlock();
    memory.release();
    return file.finish();
  }

  @Override
  public void close() {
    file.close();
  }
}
