package org.seqshard.query.sql.language;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.calcite.config.CalciteConnectionConfig;
import org.apache.calcite.jdbc.CalciteSchema;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.plan.RelOptTable;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.schema.TranslatableTable;
import org.apache.calcite.schema.impl.AbstractTable;
import org.seqshard.query.sql.scan.ScanRel;
import org.seqshard.query.sql.scan.ScanSpec;
import org.seqshard.query.sql.scan.SmallTable;
import org.seqshard.query.sql.scan.SmallTableRel;

/** The tables that a query can read, by name. */
final class Tables {
  private Tables() {}

  static Map<String, RelNode> leaves(RelOptCluster cluster) {
    return Map.of(
        "matches", new ScanRel(cluster, ScanSpec.MATCHES),
        "regions", new ScanRel(cluster, ScanSpec.REGIONS),
        "samples", new SmallTableRel(cluster, SmallTable.SAMPLES),
        "motifs", new SmallTableRel(cluster, SmallTable.MOTIFS));
  }

  static CalciteCatalogReader reader(RelOptCluster cluster) {
    CalciteSchema schema = CalciteSchema.createRootSchema(false, false);
    for (String name : leaves(cluster).keySet()) {
      schema.add(name, new Table(name, cluster));
    }
    return new CalciteCatalogReader(
        schema, List.of(), cluster.getTypeFactory(), CalciteConnectionConfig.DEFAULT);
  }

  private static final class Table extends AbstractTable implements TranslatableTable {
    private final String name;
    private final RelOptCluster cluster;

    Table(String name, RelOptCluster cluster) {
      this.name = name;
      this.cluster = cluster;
    }

    @Override
    public RelDataType getRowType(RelDataTypeFactory types) {
      return newLeaf().getRowType();
    }

    @Override
    public RelNode toRel(RelOptTable.ToRelContext context, RelOptTable table) {
      return newLeaf();
    }

    /** Calcite tells the two uses of a table in a self-join apart by their identity. */
    private RelNode newLeaf() {
      return Objects.requireNonNull(leaves(cluster).get(name));
    }
  }
}
