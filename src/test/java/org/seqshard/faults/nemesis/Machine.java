package org.seqshard.faults.nemesis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.seqshard.server.Addresses;

/** One node's process and folder. */
final class Machine {
  private final int index;
  private final Addresses addresses;
  private final Path home;
  private final List<String> command;
  private volatile @Nullable Process process;

  /** The node's folder is inside its home, and its log and an old copy are beside that. */
  Machine(int index, Addresses addresses, Path home, List<String> command) {
    this.index = index;
    this.addresses = addresses;
    this.home = home;
    this.command = command;
  }

  int index() {
    return index;
  }

  Addresses addresses() {
    return addresses;
  }

  Disk disk() {
    return new Disk(home);
  }

  Path folder() {
    return home.resolve("node");
  }

  /** Unless it is running. */
  void start(List<String> options) {
    if (process != null && process.isAlive()) {
      return;
    }
    List<String> whole = new ArrayList<>(command);
    whole.add("--dir=" + folder());
    whole.addAll(options);
    note("start");
    try {
      process =
          new ProcessBuilder(whole)
              .redirectErrorStream(true)
              .redirectOutput(Redirect.appendTo(Path.of(home + ".log").toFile()))
              .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The exit code, if the process has ended and the harness did not end it. */
  Optional<Integer> death() {
    return Optional.ofNullable(process).filter(p -> !p.isAlive()).map(Process::exitValue);
  }

  void signal(String name) {
    if (process != null && process.isAlive()) {
      note(name);
      Shell.run("kill -s $1 $2", name, process.pid());
    }
  }

  void stop(String signal) {
    if (process != null && process.isAlive()) {
      signal(signal);
      process.onExit().join();
      process = null;
    }
  }

  void kill() {
    stop("KILL");
  }

  /** Without the milliseconds that a shell takes. */
  void killAtOnce() {
    if (process != null && process.isAlive()) {
      killUnlessEnded();
    }
  }

  /** For a fault after which the process may rightly have ended itself. */
  void killUnlessEnded() {
    if (process != null) {
      process.destroyForcibly().onExit().join();
      note("KILL");
      process = null;
    }
  }

  void wipe() {
    note("wipe");
    Shell.run("rm -rf \"$1\"", folder());
  }

  boolean hasOldCopy() {
    return Files.exists(Path.of(home + ".old"));
  }

  /** The process must be dead or paused. */
  void keepOldCopy() {
    Shell.run("rm -rf \"$2.old\"; cp -a \"$1\" \"$2.old\"", folder(), home);
  }

  void rollBack() {
    note("roll back");
    Shell.run(
        "rm -rf \"$1\"; cp -a \"$2.old\" \"$1\"; find \"$1\" -exec sync {} +", folder(), home);
  }

  /** Puts what the harness did among the node's own lines. */
  void note(String what) {
    Shell.run("echo \"$1\" >>\"$2.log\"", Instant.now() + " HARNESS " + what, home);
  }
}
