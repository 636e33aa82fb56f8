package org.seqshard.tools.client;

import java.time.Duration;

/** Makes clients that try a change until they know its outcome. */
public final class PatientClient {
  private PatientClient() {}

  public static Client like(Client client) {
    return new Client(client.nodes(), client.credentials(), Duration.ofDays(1));
  }
}
