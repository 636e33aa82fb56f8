package org.seqshard.tools.bench.peers;

import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.seqshard.common.Patience;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.server.routes.ClusterStatus;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.client.Loader;

/** A cluster on this machine, whose processes' CPU time can be read. */
public record MeteredCluster(Client client, List<ProcessHandle> nodes) {
  private static final Duration SETTLING = Duration.ofMinutes(10);
  private static final Duration QUIET = Duration.ofSeconds(3);

  /** So far, of all nodes and this process, whatever they did. */
  double cpuSeconds() {
    return Stream.concat(nodes.stream(), Stream.of(ProcessHandle.current()))
        .mapToDouble(process -> process.info().totalCpuDuration().orElseThrow().toNanos() / 1e9)
        .sum();
  }

  /** Returns the CPU seconds until the batch is acknowledged. */
  double load(List<SampleInput> samples) {
    double before = cpuSeconds();
    Loader.load(client, samples);
    return cpuSeconds() - before;
  }

  /** Waits until merges, splits and repairs have stopped. */
  ClusterStatus settled() {
    Patience.await(SETTLING, () -> !Patience.await(QUIET, () -> !status().tasks().isEmpty()));
    return status();
  }

  private ClusterStatus status() {
    return client.settle(Call.get("/v1/status"), ClusterStatus.class);
  }

  /** Of one copy. */
  double bytesABase() {
    ClusterStatus status = settled();
    return status.ranges().stream().mapToDouble(ClusterStatus.Range::bytes).sum() / status.bases();
  }

  /** The mean cost and size of some answers. */
  record Mean(double cpuSeconds, double rows) {}

  /** Asks each question and requires the expected rows. Only the checking is left out. */
  Mean ask(Iterator<Question> questions) throws IOException {
    double leftOut = cpuSeconds();
    double rows = 0;
    int asked = 0;
    for (; questions.hasNext(); asked++) {
      Question question = questions.next();
      var digest = new AnswerDigest(question.samples());
      client.query(question.sql()).copyTo(digest);
      digest.digested().require(question.expected(), question.work());
      leftOut += digest.cpuSeconds();
      rows += digest.rows();
    }
    return new Mean((cpuSeconds() - leftOut) / asked, rows / asked);
  }
}
