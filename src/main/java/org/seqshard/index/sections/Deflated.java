package org.seqshard.index.sections;

import static org.seqshard.index.store.FileFormat.BYTE;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.seqshard.index.spill.ByteReader;
import org.seqshard.index.spill.ByteWriter;

/** For blocks that are seldom read, and then whole. */
public final class Deflated {
  private Deflated() {}

  public static MemorySegment pack(ByteWriter block) {
    var packed = new ByteArrayOutputStream();
    try (var out = new DeflaterOutputStream(packed)) {
      out.write(block.toArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return MemorySegment.ofArray(packed.toByteArray());
  }

  public static ByteReader unpack(BlockEntry block) {
    try (var in = new InflaterInputStream(new ByteArrayInputStream(block.head().toArray(BYTE)))) {
      return new ByteReader(MemorySegment.ofArray(in.readAllBytes()), 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
