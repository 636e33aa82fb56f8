package org.seqshard.query.sql.run;

import java.util.Map;
import org.apache.calcite.DataContext;
import org.apache.calcite.adapter.java.JavaTypeFactory;
import org.apache.calcite.linq4j.QueryProvider;
import org.apache.calcite.schema.SchemaPlus;
import org.jspecify.annotations.Nullable;

/** All that generated code can reach: the query's values, and objects put aside when compiling. */
record Context(Execution execution, Map<String, Object> stashed) implements DataContext {
  static Execution execution(DataContext root) {
    return ((Context) root).execution;
  }

  @Override
  public @Nullable Object get(String name) {
    return name.charAt(0) == '?'
        ? execution.value(Integer.parseInt(name, 1, name.length(), 10))
        : stashed.get(name);
  }

  @Override
  public @Nullable SchemaPlus getRootSchema() {
    return null;
  }

  @Override
  public JavaTypeFactory getTypeFactory() {
    throw new UnsupportedOperationException("no types at run time");
  }

  @Override
  public QueryProvider getQueryProvider() {
    throw new UnsupportedOperationException("no queries at run time");
  }
}
