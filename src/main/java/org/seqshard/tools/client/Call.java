package org.seqshard.tools.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterators;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.net.URLEncoder;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Json;

/** A request that any node can be sent, more than once if need be. */
public record Call(String method, String target, BodyPublisher body) {
  /** Of a query that names none. */
  private static final long USUAL_TIMEOUT_SECONDS = 600;

  private static final Pattern TIMEOUT = Pattern.compile("[?&]timeout=(\\d{1,9})");
  private static final int STEP_BYTES = 1 << 18;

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

  /** The same call with a body that is read as it is sent. */
  Call sending(Supplier<InputStream> stream) {
    return new Call(method, target, BodyPublishers.ofInputStream(stream));
  }

  Call sending(MemorySegment bytes) {
    return sending(
        () ->
            new SequenceInputStream(
                Iterators.asEnumeration(
                    LongStream.iterate(0, at -> at < bytes.byteSize(), at -> at + STEP_BYTES)
                        .mapToObj(
                            at -> bytes.asSlice(at, Math.min(STEP_BYTES, bytes.byteSize() - at)))
                        .map(step -> new ByteArrayInputStream(step.toArray(ValueLayout.JAVA_BYTE)))
                        .iterator())));
  }

  boolean isStreamed() {
    return body.contentLength() < 0;
  }

  /** How long a sound node may leave this call without a byte, or a word that it has the call. */
  Duration longestWait() {
    Matcher timeout = TIMEOUT.matcher(target);
    if (target.startsWith("/hello") || target.startsWith("/v1/calls")) {
      return SilenceWatch.LONGEST;
    }
    return SilenceWatch.LONGEST.plusSeconds(
        target.startsWith("/v1/query") && timeout.find()
            ? Long.parseLong(timeout.group(1))
            : USUAL_TIMEOUT_SECONDS);
  }

  /** Builds, uploads, checks, backups and restores take as long as their data does. */
  boolean mayTakeHours() {
    return !method.equals("GET") && !target.startsWith("/v1/query");
  }

  boolean isPartOfLoad() {
    return target.startsWith("/v1/uploads/") || target.startsWith("/v1/changes");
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
