package org.seqshard.query.sql.scan;

import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.seqshard.common.columns.ColumnType;
import org.seqshard.wire.SampleRecord;

/** Some columns of a table that the node which runs a query already has in memory. */
public record SmallTable<R>(
    String name, Function<Bindings, List<R>> rows, List<Attribute<R>> columns) {
  public static final SmallTable<SampleRecord> SAMPLES =
      new SmallTable<>(
          "samples",
          bindings -> bindings.dataset().samples(),
          List.of(
              new Attribute<>("sample", ColumnType.TEXT, SampleRecord::getName),
              new Attribute<>("tags", ColumnType.LIST, SampleRecord::getTagsList),
              new Attribute<>(
                  "tracks",
                  ColumnType.LIST,
                  sample -> sample.getTracksMap().keySet().stream().sorted().toList()),
              new Attribute<>("contigs", ColumnType.INTEGER, SampleRecord::getContigs),
              new Attribute<>("bases", ColumnType.INTEGER, SampleRecord::getBases),
              new Attribute<>("version", ColumnType.INTEGER, SampleRecord::getAddedVersion),
              new Attribute<>("attributes", ColumnType.MAP, SampleRecord::getAttributesMap)));

  public static final SmallTable<List<String>> MOTIFS =
      new SmallTable<>(
          "motifs",
          Bindings::motifRows,
          List.of(
              new Attribute<>("name", ColumnType.TEXT, List::getFirst),
              new Attribute<>("motif", ColumnType.TEXT, List::getLast)));

  /** A column, and how to read it from a row. */
  public record Attribute<R>(String name, ColumnType type, Function<R, Object> value) {}

  public SmallTable<R> keeping(List<Integer> indexes) {
    return new SmallTable<>(name, rows, indexes.stream().map(columns::get).toList());
  }

  public List<Object[]> cells(Bindings bindings) {
    return Lists.transform(rows.apply(bindings), this::cellsOf);
  }

  private Object[] cellsOf(R row) {
    Object[] cells = new Object[columns.size()];
    Arrays.setAll(cells, column -> columns.get(column).value().apply(row));
    return cells;
  }
}
