package org.seqshard.faults.workload;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.seqshard.tools.client.Client;

/** The cluster under test, by an admin's client of all its nodes. */
public record Target(Client admin, @Nullable Path authority) implements AutoCloseable {
  Client withToken(String token) {
    return new Client(admin.nodes(), token, authority);
  }

  @Override
  public void close() {
    admin.close();
  }
}
