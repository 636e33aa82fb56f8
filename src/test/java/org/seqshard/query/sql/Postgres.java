package org.seqshard.query.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.seqshard.Tools;

/** A server from Debian's package, which listens only on a socket in its own folder. */
final class Postgres implements AutoCloseable {
  private static final Path VERSIONS = Path.of("/usr/lib/postgresql");
  private static final boolean ROOT = System.getProperty("user.name").equals("root");

  private final Path folder;
  private final Path programs;

  Postgres(Path folder) throws IOException {
    Tools.assumeInstalled(Files.isDirectory(VERSIONS), "postgresql");
    try (Stream<Path> versions = Files.list(VERSIONS)) {
      programs = versions.max(Comparator.naturalOrder()).orElseThrow().resolve("bin");
    }
    this.folder = folder;
    if (ROOT) {
      Files.setOwner(
          folder,
          folder.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody"));
    }
    run("initdb", "-D", "data", "--no-sync", "--locale=C", "--encoding=UTF8", "--auth=trust");
    String options = "-c listen_addresses= -c jit=off -F -k " + folder;
    run("pg_ctl", "start", "-D", "data", "-l", "server.log", "-o", options);
  }

  /** What the script prints, with a space between a row's values. Errors are not printed. */
  String script(String text) throws IOException {
    Files.writeString(folder.resolve("script.sql"), text);
    return run("psql", "-XqAt", "-F ", "-Pnull=null", "-h" + folder, "-fscript.sql", "-dpostgres");
  }

  private String run(String program, String... arguments) throws IOException {
    // PostgreSQL refuses to run as root.
    List<String> command =
        new ArrayList<>(ROOT ? List.of("setpriv", "--reuid=nobody", "--") : List.of());
    command.add(programs.resolve(program).toString());
    command.addAll(List.of(arguments));
    Path errors = folder.resolve("errors.log");
    var builder = new ProcessBuilder(command).directory(folder.toFile());
    builder.environment().keySet().removeIf(name -> name.startsWith("PG"));
    Process process = builder.redirectError(errors.toFile()).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertEquals(0, process.onExit().join().exitValue(), Files.readString(errors));
    return output;
  }

  @Override
  public void close() throws IOException {
    run("pg_ctl", "stop", "-D", "data", "-m", "immediate");
  }
}
