package org.seqshard.ingest.transfer;

import static org.seqshard.index.store.FileFormat.BYTE;
import static org.seqshard.index.store.FileFormat.LONG;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.seqshard.index.store.FileOutput;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.SliceHead;

/**
 * What one upload holds for one bin range. A relay keeps a range's slices as a STAGED_SLICES file:
 * the head and then the bytes of each, both after their length as a long.
 */
public record Slice(SliceHead head, MemorySegment bytes) {
  static List<MemorySegment> toParts(List<Slice> slices) {
    List<MemorySegment> parts = new ArrayList<>();
    for (Slice slice : slices) {
      parts.add(MemorySegment.ofArray(slice.head.toByteArray()));
      parts.add(slice.bytes);
    }
    return parts;
  }

  public static List<Slice> ofParts(List<MemorySegment> parts) {
    List<Slice> slices = new ArrayList<>();
    try {
      for (int i = 0; i < parts.size(); i += 2) {
        slices.add(new Slice(SliceHead.parseFrom(parts.get(i).toArray(BYTE)), parts.get(i + 1)));
      }
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
    return slices;
  }

  public static FileRef write(List<Slice> slices, FileStore store) {
    try (FileOutput out = store.create(FileKind.STAGED_SLICES)) {
      for (MemorySegment part : toParts(slices)) {
        out.writeLong(part.byteSize());
        out.write(part);
      }
      return out.finish();
    }
  }

  static List<Slice> read(StoredFile file) {
    MemorySegment body = file.readAll();
    List<MemorySegment> parts = new ArrayList<>();
    for (long at = 0; at < body.byteSize(); at += Long.BYTES + parts.getLast().byteSize()) {
      parts.add(body.asSlice(at + Long.BYTES, body.get(LONG, at)));
    }
    return ofParts(parts);
  }
}
