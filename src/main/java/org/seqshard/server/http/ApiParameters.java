package org.seqshard.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.io.Resources;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;

/** The parameters that each call has, as the API's description lists them. */
final class ApiParameters {
  private static final Map<String, Set<String>> BY_CALL = read();

  private ApiParameters() {}

  /** Empty for a call that is not described, as the console's files are not. */
  static Optional<Set<String>> of(Route route) {
    return Optional.ofNullable(BY_CALL.get(route.method().toLowerCase(Locale.ROOT) + route.path()));
  }

  private static Map<String, Set<String>> read() {
    var file = Resources.asByteSource(Resources.getResource("openapi.yaml"));
    JsonNode api = Uncheck.get(() -> new YAMLMapper().readTree(file.read()));
    Map<String, Set<String>> byCall = new HashMap<>();
    for (var path : api.get("paths").properties()) {
      for (var call : path.getValue().properties()) {
        byCall.put(
            call.getKey() + path.getKey(),
            Stream.of(path.getValue(), call.getValue())
                .flatMap(level -> level.path("parameters").valueStream())
                .map(one -> one.has("$ref") ? api.at(one.get("$ref").asText().substring(1)) : one)
                .map(one -> one.get("name").asText())
                .collect(Collectors.toSet()));
      }
    }
    return byCall;
  }
}
