package org.seqshard.index.text;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.seqshard.index.store.BitPacking;
import org.seqshard.index.store.FileOutput;

/**
 * Collects columns of numbers and writes each in as few bits as its spread needs.
 *
 * <pre>
 * for each column  bits (1), least value (7), where its data starts in the part (4), size (4)
 * for each column  its values as in {@link BitPacking}, padded to a word
 * </pre>
 */
final class PartWriter {
  private record Values(LongArrayList list, boolean wholeWords) {
    BitPacking packing() {
      return wholeWords ? BitPacking.WORDS : BitPacking.of(list);
    }
  }

  private final List<Values> columns = new ArrayList<>();

  /** Adds a column of numbers of up to 55 bits, for the caller to fill. */
  LongArrayList numbers() {
    return add(false);
  }

  /** Adds a column of 64-bit words, for the caller to fill. */
  LongArrayList words() {
    return add(true);
  }

  private LongArrayList add(boolean wholeWords) {
    columns.add(new Values(new LongArrayList(), wholeWords));
    return columns.getLast().list();
  }

  void writeTo(FileOutput out) {
    List<BitPacking> packings = columns.stream().map(Values::packing).toList();
    long dataStart = (long) Part.COLUMN_HEADER_BYTES * columns.size();
    for (int c = 0; c < columns.size(); c++) {
      BitPacking packing = packings.get(c);
      int size = columns.get(c).list().size();
      out.writeLong(packing.least() << 8 | packing.bits());
      out.writeInt(Math.toIntExact(dataStart));
      out.writeInt(size);
      dataStart += Math.ceilDiv(packing.bytes(size), Long.BYTES) * Long.BYTES;
    }
    for (int c = 0; c < columns.size(); c++) {
      packings.get(c).write(columns.get(c).list(), out);
      out.align(Long.BYTES);
    }
  }
}
