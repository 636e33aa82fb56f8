package org.seqshard.query.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.common.ChildJvm;
import org.seqshard.query.sql.run.Faults;
import org.seqshard.query.sql.run.Numbers;

/** Fully compiled code may throw without a message, and other tests never run such code. */
class HotDivisionTest {
  @Test
  void divisionByZeroKeepsItsNameUnderTheOptionsOfANode(@TempDir Path folder) throws IOException {
    // With -Xbatch a thread waits for the compiler, so the count of calls decides and not the time.
    Path options =
        Files.writeString(
            folder.resolve("options"),
            Resources.toString(Resources.getResource("jvm/all.options"), UTF_8) + "-Xbatch\n");

    try (var out = ChildJvm.start("@" + options, Divides.class).inputReader()) {
      assertEquals(
          "[The query divides by zero. NULLIF(divisor, 0) gives NULL instead.]",
          out.lines().toList().getLast());
    }
  }

  static final class Divides {
    public static void main(String[] arguments) {
      Set<String> errors = new TreeSet<>();
      for (long row = 0; row < 500_000; row++) {
        try {
          var _ = Numbers.divideInteger(row, row % 10);
        } catch (ArithmeticException e) {
          errors.add(Faults.reworded(e).getMessage());
        }
      }
      System.out.println(errors);
    }
  }
}
