package org.seqshard.tools.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Json;

/** A request that any node can be sent, more than once if need be. */
public record Call(String method, String target, BodyPublisher body) {
  public static Call get(String path) {
    return new Call("GET", path, BodyPublishers.noBody());
  }

  public static Call delete(String path) {
    return new Call("DELETE", path, BodyPublishers.noBody());
  }

  public static Call post(String path) {
    return new Call("POST", path, BodyPublishers.noBody());
  }

  public static Call post(String path, Object json) {
    return new Call("POST", path, BodyPublishers.ofByteArray(Json.write(json)));
  }

  /** Adds a parameter to the URL, unless its value is null. */
  public Call with(String name, @Nullable Object value) {
    if (value == null) {
      return this;
    }
    String separator = target.contains("?") ? "&" : "?";
    return new Call(method, target + separator + name + "=" + escape(value.toString()), body);
  }

  private static String escape(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
