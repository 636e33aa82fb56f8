package org.seqshard.tools.bench.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

/** Runs the other tools in one folder, and times them. */
public record Shell(Path folder) {
  /** What a script printed, and its time with that of all its children. */
  public record Run(String output, double waitSeconds, double cpuSeconds) {}

  public Run run(String script) throws IOException {
    Path errors = folder.resolve("tool.log");
    var bash =
        new ProcessBuilder(
                "bash",
                "-euo",
                "pipefail",
                "-c",
                "TIMEFORMAT='%3R %3U %3S'; time {\n" + script + "\n}")
            .directory(folder.toFile())
            .redirectError(errors.toFile());
    bash.environment().put("LC_ALL", "C");
    Process process = bash.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    int exitCode = process.onExit().join().exitValue();
    List<String> log = Files.readAllLines(errors);
    if (exitCode != 0) {
      throw new SeqshardException(
          ErrorCode.INTERNAL,
          "This failed: %s%n%s"
              .formatted(script, String.join("\n", log.stream().limit(5).toList())));
    }
    List<Double> seconds =
        Splitter.on(' ').splitToStream(log.getLast()).map(Double::valueOf).toList();
    return new Run(output, seconds.get(0), seconds.get(1) + seconds.get(2));
  }

  /** Runs the command for each word, which stands in it as $1, so many at a time. */
  public Run forEach(List<String> words, int atOnce, String command) throws IOException {
    return run(
        "echo %s | xargs -n 1 -P %d bash -euo pipefail -c '%s' each"
            .formatted(String.join(" ", words), atOnce, command.replace("'", "'\\''")));
  }

  /** Whether bowtie, bowtie-build and bedtools are all installed. */
  public boolean hasTools() throws IOException {
    return run("type -P bowtie bowtie-build bedtools || true").output.lines().count() == 3;
  }
}
