package org.seqshard.index.regions;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import org.seqshard.index.store.StoredFile;

/** The bins of a block's lists, which the tracks of a family share if they can. For one request. */
final class BinTable {
  static final int COLUMNS = 7;

  final PackedColumn sampleLessRow;
  final PackedColumn generation;
  final PackedColumn length;
  final PackedColumn ordinal;
  final PackedColumn chrom;
  final PackedColumn start;
  final PackedColumn halo;
  final Pool chroms;
  private final int rows;

  BinTable(StoredFile file, long at, long bytes, int rows) {
    file.check(at, bytes);
    var in = new Varints(file.unchecked(), at);
    PackedColumn[] table = PackedColumn.readTable(in, COLUMNS, rows);
    this.rows = rows;
    this.chroms = new Pool(file, in.position(), at + bytes - in.position());
    sampleLessRow = table[0];
    generation = table[1];
    length = table[2];
    ordinal = table[3];
    chrom = table[4];
    start = table[5];
    halo = table[6];
  }

  int sample(int row) {
    return (int) sampleLessRow.get(row) + row;
  }

  /** The first row of this sample or a later one. Most samples have one bin, so few can be it. */
  int firstRowFrom(int sample) {
    int low = Math.clamp(sample - sampleLessRow.most(), 0, rows);
    int high = Math.clamp(sample - sampleLessRow.least(), 0, rows);
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (sample(middle) < sample) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  String chromOf(int row) {
    return new String(requireNonNull(chroms.blob(chrom.get(row))), UTF_8);
  }
}
