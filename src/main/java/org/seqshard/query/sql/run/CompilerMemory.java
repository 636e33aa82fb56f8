package org.seqshard.query.sql.run;

import com.carrotsearch.hppc.IntArrayList;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.calcite.runtime.Hook;
import org.seqshard.common.MemoryBudget;

/**
 * Charges for compiling generated code. For each local variable, Janino copies a map of all those
 * in scope, so one long method can fill the heap before it is found to be too long.
 */
final class CompilerMemory {
  private static final int ENTRY_BYTES = 40;
  private static final Pattern DECLARATION =
      Pattern.compile(" *+(?!return |throw )[\\w.$\\[\\] ]+ [\\w$]+(;| = )");

  private CompilerMemory() {}

  static <T> T charging(Supplier<T> generateAndCompile) {
    try (MemoryBudget.Lease lease = MemoryBudget.OF_HEAP.new Lease("Compiling so long a query");
        var _ = Hook.JAVA_PLAN.addThread((Consumer<String>) code -> lease.take(bytesFor(code)))) {
      return generateAndCompile.get();
    }
  }

  /** Generated code is indented by its blocks, which tells where a variable's scope ends. */
  private static long bytesFor(String code) {
    IntArrayList indentsInScope = new IntArrayList();
    long entries = 0;
    for (String line : Splitter.on('\n').omitEmptyStrings().split(code)) {
      int indent = CharMatcher.isNot(' ').indexIn(line);
      while (!indentsInScope.isEmpty() && indentsInScope.get(indentsInScope.size() - 1) > indent) {
        indentsInScope.removeLast();
      }
      if (DECLARATION.matcher(line).lookingAt()) {
        indentsInScope.add(indent);
        entries += indentsInScope.size();
      }
    }
    return ENTRY_BYTES * entries;
  }
}
