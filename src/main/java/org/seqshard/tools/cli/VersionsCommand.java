package org.seqshard.tools.cli;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.api.Versions;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "versions", description = "List the versions that can be read, or pin one by name.")
final class VersionsCommand implements Callable<Integer> {
  @Option(
      names = "--pin",
      paramLabel = "NAME",
      description = "Retain a version under this name until it is unpinned.")
  private @Nullable String pin;

  @Option(
      names = "--at",
      paramLabel = "VERSION",
      description = "The version to pin (default: the newest).")
  private @Nullable Long version;

  @Option(names = "--unpin", paramLabel = "NAME", description = "Remove a pin.")
  private @Nullable String unpin;

  @Option(
      names = "--keep",
      paramLabel = "N",
      description =
          "Retain the newest N versions besides the pinned ones, and without --days no others.")
  private @Nullable Integer keep;

  @Option(
      names = "--days",
      paramLabel = "N",
      description = "Also retain each version that was the newest in the last N days.")
  private @Nullable Integer days;

  @Mixin private final Connection connection = new Connection();

  @Override
  public Integer call() throws IOException {
    try (Client client = connection.open()) {
      Versions retained =
          pin == null && unpin == null && keep == null && days == null
              ? client.versions()
              : client.administer(change().with("count", keep).with("days", days), Versions.class);
      System.err.printf(
          "Retained: the newest %d,%s and the pinned ones.%n",
          retained.keep(),
          retained.days() > 0 ? " those of the last " + retained.days() + " days," : "");
      Terminal.table(
          List.of("version", "committed", "pins"),
          retained.versions().stream()
              .map(v -> List.of(v.version(), v.committed(), String.join(",", v.pins())))
              .toList());
    }
    return ExitCode.OK;
  }

  /** One call, so that a mistake in any option leaves all as it was. */
  private Call change() {
    if (pin != null) {
      return Call.post("/v1/pins").with("name", pin).with("version", version).with("unpin", unpin);
    }
    return unpin != null
        ? Call.delete("/v1/pins").with("name", unpin)
        : Call.post("/v1/versions/keep");
  }
}
