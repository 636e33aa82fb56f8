package org.seqshard.ingest.transfer;

import static org.seqshard.index.store.FileFormat.BYTE;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.seqshard.wire.SliceHead;

/** What one upload holds for one bin range. */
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
}
