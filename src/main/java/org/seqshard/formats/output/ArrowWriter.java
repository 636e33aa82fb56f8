package org.seqshard.formats.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.complex.ListVector;
import org.apache.arrow.vector.complex.MapVector;
import org.apache.arrow.vector.complex.StructVector;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.Heading;
import org.seqshard.common.columns.RowBatch;

/** An Arrow IPC stream, one record batch for each batch of rows. */
final class ArrowWriter implements BatchWriter {
  private static final Function<List<String>, byte[][]> UTF8 = ArrowWriter::utf8;

  private final BufferAllocator memory = new RootAllocator();
  private final VectorSchemaRoot vectors;
  private final ArrowStreamWriter stream;
  private final UnalignedStream out;

  ArrowWriter(List<Heading> headings, OutputStream out) {
    this.out = new UnalignedStream(out);
    vectors =
        VectorSchemaRoot.create(
            new Schema(headings.stream().map(ArrowWriter::field).toList()), memory);
    stream = new ArrowStreamWriter(vectors, null, this.out);
  }

  private static Field field(Heading heading) {
    String name = heading.name();
    ArrowType text = ArrowType.Utf8.INSTANCE;
    return switch (heading.type()) {
      case INTEGER -> Field.nullable(name, new ArrowType.Int(Long.SIZE, true));
      case REAL -> Field.nullable(name, new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE));
      case BOOLEAN -> Field.nullable(name, ArrowType.Bool.INSTANCE);
      case TEXT, LOCUS -> Field.nullable(name, text);
      case LIST ->
          new Field(
              name,
              FieldType.nullable(ArrowType.List.INSTANCE),
              List.of(Field.nullable("item", text)));
      case MAP -> {
        var entries =
            new Field(
                MapVector.DATA_VECTOR_NAME,
                FieldType.notNullable(ArrowType.Struct.INSTANCE),
                List.of(
                    Field.notNullable(MapVector.KEY_NAME, text),
                    Field.nullable(MapVector.VALUE_NAME, text)));
        yield new Field(name, FieldType.nullable(new ArrowType.Map(true)), List.of(entries));
      }
    };
  }

  private static byte[][] utf8(List<String> texts) {
    return texts.stream().map(text -> text.getBytes(UTF_8)).toArray(byte[][]::new);
  }

  @Override
  public void write(RowBatch batch) throws IOException {
    for (int i = 0; i < batch.columns().size(); i++) {
      FieldVector vector = vectors.getVector(i);
      Column column = batch.columns().get(i);
      vector.reset();
      byte[][] texts =
          column instanceof Column.Coded coded ? coded.table().encoded(UTF8) : new byte[0][];
      for (int row = 0; row < batch.rows(); row++) {
        if (column instanceof Column.Coded coded && coded.codes()[row] >= 0) {
          ((VarCharVector) vector).setSafe(row, texts[coded.codes()[row]]);
        } else {
          set(vector, row, column.get(row));
        }
      }
    }
    vectors.setRowCount(batch.rows());
    stream.writeBatch();
  }

  private static void set(FieldVector vector, int row, @Nullable Object value) {
    switch (value) {
      case null -> vector.setNull(row);
      case Long integer -> ((BigIntVector) vector).setSafe(row, integer);
      case Double real -> ((Float8Vector) vector).setSafe(row, real);
      case Boolean truth -> ((BitVector) vector).setSafe(row, truth ? 1 : 0);
      case List<?> list -> {
        var lists = (ListVector) vector;
        int next = lists.startNewValue(row);
        for (Object element : list) {
          set(lists.getDataVector(), next++, element);
        }
        lists.endValue(row, list.size());
      }
      case Map<?, ?> map -> {
        var maps = (MapVector) vector;
        var entries = (StructVector) maps.getDataVector();
        int next = maps.startNewValue(row);
        for (Map.Entry<?, ?> pair : new TreeMap<Object, Object>(map).entrySet()) {
          entries.setIndexDefined(next);
          set(entries.getChild(MapVector.KEY_NAME), next, pair.getKey());
          set(entries.getChild(MapVector.VALUE_NAME), next++, pair.getValue());
        }
        maps.endValue(row, map.size());
      }
      default -> ((VarCharVector) vector).setSafe(row, value.toString().getBytes(UTF_8));
    }
  }

  @Override
  public void finish(long rows) throws IOException {
    stream.end();
    out.finish();
  }

  @Override
  public void close() {
    vectors.close();
    memory.close();
  }
}
