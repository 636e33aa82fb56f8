package org.seqshard.common;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs a test's class in a process of its own. */
public final class ChildJvm {
  private ChildJvm() {}

  public static Process start(String option, Class<?> main, String... arguments)
      throws IOException {
    return startUnder(List.of(), option, main, arguments);
  }

  /** The wrapper is a command that runs the rest of its line. */
  public static Process startUnder(
      List<String> wrapper, String option, Class<?> main, String... arguments) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    List<String> command = new ArrayList<>(wrapper);
    command.addAll(
        List.of(java, option, "-cp", System.getProperty("java.class.path"), main.getName()));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
  }
}
