package org.seqshard.tools.client;

import com.google.common.base.Splitter;
import com.sun.net.httpserver.HttpServer;
import java.util.Map;
import org.seqshard.common.Json;
import org.seqshard.common.api.Greeting;
import org.seqshard.common.api.TokenHash;

/** Lets a stand-in server pass for a node whose user has the token "token". */
public final class MockNode {
  private MockNode() {}

  public static HttpServer greeting(HttpServer server) {
    // Loads the classes now, so that the first greeting is not taken for silence.
    var _ = Json.write(new Greeting("", true, TokenHash.of("").proof("", "", "", true)));
    server.createContext(
        "/hello",
        exchange -> {
          try (exchange) {
            Map<String, String> asked =
                Splitter.on('&')
                    .withKeyValueSeparator('=')
                    .split(exchange.getRequestURI().getQuery());
            String proof =
                TokenHash.of("token").proof(asked.get("nonce"), asked.get("url"), "run", true);
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(Json.write(new Greeting("run", true, proof)));
          }
        });
    return server;
  }
}
