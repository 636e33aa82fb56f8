package org.seqshard.query.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.TextTable;
import org.seqshard.wire.PackedRows;

class RowCodecTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 8, 9, 31, 33, 56, 63, 64})
  void everyValueArrivesAsItWasSent(int bits) throws InvalidProtocolBufferException {
    var random = new Random(bits);
    Object[] boxed = {null, 0.0, -2.5, Map.of(), Map.of("é", "")};
    var sent =
        new RowBatch(
            90,
            List.of(
                new Column.Longs(
                    random.longs(100).map(n -> bits == 0 ? 7 : n >> (64 - bits)).toArray()),
                new Column.Coded(
                    random.ints(100, -1, 3).toArray(),
                    new TextTable(List.of("", "a\tb", "α", "x"))),
                new Column.Boxed(random.ints(100, 0, 5).mapToObj(i -> boxed[i]).toArray())));

    assertArrives(sent);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 255, 256, 257, 65_536})
  void nullAndEveryTextOfATableKeepTheirOwnCodes(int texts) throws InvalidProtocolBufferException {
    var table = new TextTable(IntStream.range(0, texts).mapToObj(Integer::toString).toList());
    int[] codes = IntStream.range(-1, texts).toArray();

    assertArrives(new RowBatch(codes.length, List.of(new Column.Coded(codes, table))));
  }

  private static void assertArrives(RowBatch sent) throws InvalidProtocolBufferException {
    RowBatch arrived = RowCodec.unpack(PackedRows.parseFrom(RowCodec.pack(sent).toByteArray()));

    assertEquals(sent.rows(), arrived.rows());
    for (int c = 0; c < sent.columns().size(); c++) {
      for (int row = 0; row < sent.rows(); row++) {
        assertEquals(sent.columns().get(c).get(row), arrived.columns().get(c).get(row));
      }
    }
  }
}
