package org.seqshard.server.http;

import static com.google.common.base.Preconditions.checkState;
import static java.util.stream.Collectors.joining;
import static org.seqshard.common.api.ChangeRules.LARGEST_BODY_BYTES;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import io.helidon.http.HeaderNames;
import io.helidon.http.HeaderValues;
import io.helidon.webserver.http.ServerRequest;
import io.helidon.webserver.http.ServerResponse;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Cancellation;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Json;
import org.seqshard.common.SeqshardException;

/** One request and its reply, as a route sees them. */
public final class Exchange {
  static final String CLIENT_LEFT = "The client went away.";

  private static final Duration WATCHED_AFTER = Duration.ofMillis(200);
  private static final Duration HANG_UP_NOTICED = Duration.ofMillis(20);
  static final Duration LONGEST_STALL = Duration.ofMinutes(2);

  private final ServerRequest request;
  private final ServerResponse response;
  private final ClientConnection connection = ClientConnection.ofThisThread();
  private final Cancellation cancellation = new Cancellation();
  private final Map<String, Object> notes = new LinkedHashMap<>();
  private final long startNanos = System.nanoTime();
  private Caller caller = Caller.ANYONE;
  private Runnable authorization = () -> {};
  private @Nullable InputStream body;
  private volatile @Nullable ReplyStream reply;
  private volatile @Nullable Duration timeout;
  private volatile boolean bodyRead;
  private int mostBodyBytes = LARGEST_BODY_BYTES;
  private boolean mayReadAhead = true;

  /** Writes a reply's body. */
  public interface Body {
    void writeTo(OutputStream out) throws IOException;
  }

  Exchange(ServerRequest request, ServerResponse response) {
    this.request = request;
    this.response = response;
    this.bodyRead = bodyBytes().equals(OptionalLong.of(0));
  }

  public Caller caller() {
    return caller;
  }

  void authorizeBy(Runnable check) {
    authorization = check;
    check.run();
  }

  /**
   * Judges the token again. A client decides how long its request takes to arrive, so a call that
   * has waited for anything does this before it takes effect.
   */
  public void authorizeAgain() {
    authorization.run();
  }

  void setCaller(Caller caller) {
    this.caller = caller;
  }

  /** Cancelled when the client leaves or stops reading, and at the deadline. */
  public Cancellation cancellation() {
    return cancellation;
  }

  public void setTimeout(Duration timeout) {
    this.timeout = timeout;
  }

  public Duration age() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  public Optional<String> parameter(String name) {
    var query = request.query();
    return query.contains(name) ? Optional.of(query.get(name)) : Optional.empty();
  }

  public Optional<String> header(String name) {
    return request.headers().value(HeaderNames.create(name));
  }

  /** The method, the path and the other parameters, in an order of their own. */
  public String callWithout(String parameter) {
    return Stream.of(request.query().rawValue().split("&"))
        .filter(pair -> !pair.startsWith(parameter + "="))
        .sorted()
        .collect(
            joining("&", request.prologue().method().text() + request.path().path() + "?", ""));
  }

  /** Or a misspelt one, such as that of a version, would change what the call does in silence. */
  void refuseParametersBut(Set<String> known) {
    for (String name : request.query().names()) {
      if (request.query().all(name).stream().distinct().count() > 1) {
        throw badInput("The parameter \"%s\" has two values.".formatted(abridge(name)));
      }
      if (!name.isEmpty() && !known.contains(name)) {
        throw badInput(
            "This call has no parameter \"%s\". It takes %s."
                .formatted(
                    abridge(name),
                    known.isEmpty() ? "none" : String.join(", ", new TreeSet<>(known))));
      }
    }
  }

  /** All of the body of a call that takes none. Many clients send an empty object all the same. */
  public byte[] unusedBody() throws IOException {
    byte[] body = body();
    if (Bytes.contains(body, (byte) '=') || Bytes.contains(body, (byte) ':')) {
      throw badInput("This call takes its parameters in the URL, not in a body.");
    }
    return body;
  }

  public String required(String name) {
    return parameter(name).orElseThrow(() -> missing(name));
  }

  public static SeqshardException missing(String parameter) {
    return badInput("The URL needs the parameter " + parameter + ".");
  }

  public boolean flag(String name) {
    String text = parameter(name).orElse("false");
    if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
      throw badInput("%s must be true or false, not \"%s\".".formatted(name, abridge(text)));
    }
    return Boolean.parseBoolean(text);
  }

  public Optional<Long> number(String name, long least, long most) {
    return parameter(name)
        .map(
            text -> {
              Long number = Longs.tryParse(text);
              if (number == null || number < least || number > most) {
                throw badInput(
                    "%s must be a whole number from %d to %d, not \"%s\"."
                        .formatted(name, least, most, text));
              }
              return number;
            });
  }

  /** The length that the client announced; empty for a chunked body. */
  private OptionalLong bodyBytes() {
    return request.headers().contains(HeaderNames.TRANSFER_ENCODING)
        ? OptionalLong.empty()
        : OptionalLong.of(request.headers().contentLength().orElse(0));
  }

  /** The body as a stream. A client that awaits leave to send it gets that on the first read. */
  public InputStream bodyStream(long limitBytes) {
    if (bodyBytes().orElse(0) > limitBytes) {
      throw BodyStream.tooLarge(limitBytes);
    }
    return new BodyStream(request.content(), limitBytes, () -> bodyRead = true);
  }

  /** Call it before any of the body is read. */
  public void allowBodyOf(int bytes) {
    mostBodyBytes = bytes;
  }

  /** The body's first bytes; fewer only if that is all of it. */
  public byte[] startOfBody(int bytes) throws IOException {
    if (body == null) {
      body = bodyStream(mostBodyBytes);
    }
    return body.readNBytes(Math.clamp(bodyBytes().orElse(bytes) + 1, 1, bytes));
  }

  /** The body, or what {@link #startOfBody} left of it, if the token still holds by then. */
  public byte[] body() throws IOException {
    boolean waits = !bodyRead;
    byte[] rest = startOfBody(mostBodyBytes + 1);
    if (waits) {
      authorizeAgain();
    }
    return rest;
  }

  public <T> T json(Class<T> type) throws IOException {
    return Json.readRequest(body(), type);
  }

  public void setHeader(String name, String value) {
    response.header(HeaderValues.create(name, value));
  }

  /** Also after a cancellation, whose error would deny a change that has been made. */
  public void sendJson(Object value) throws IOException {
    var stream = new ReplyStream(response, new Cancellation(), () -> {});
    send("application/json", out -> out.write(Json.write(value)), stream);
  }

  public void send(String contentType, Body body) throws IOException {
    send(contentType, body, () -> {});
  }

  /** Runs the action, which may wait or refuse, before the first byte of a long reply is sent. */
  public void send(String contentType, Body body, Runnable beforeStreaming) throws IOException {
    send(contentType, body, new ReplyStream(response, cancellation, beforeStreaming));
  }

  private void send(String contentType, Body body, ReplyStream out) throws IOException {
    reply = out;
    response.header(HeaderValues.create(HeaderNames.CONTENT_TYPE, contentType));
    body.writeTo(out);
    out.finish();
  }

  /** Adds a member to this request's line in the audit log. */
  public void note(String name, Object value) {
    notes.put(name, value);
  }

  /** As much of a user's text as a log or a list holds. */
  public static String abridge(String text) {
    return StringUtils.abbreviate(text, 4000);
  }

  Map<String, Object> notes() {
    return notes;
  }

  boolean bodyRead() {
    return bodyRead;
  }

  boolean replyStarted() {
    ReplyStream out = reply;
    return out != null && out.started();
  }

  long replyBytes() {
    ReplyStream out = reply;
    return out == null ? 0 : out.bytes();
  }

  /** Called now and then from another thread, to stop work that nobody waits for. */
  void inspect() {
    Duration age = age();
    if (age.compareTo(WATCHED_AFTER) < 0) {
      return;
    }
    watchForHangUp();
    Duration allowed = timeout;
    if (allowed != null && age.compareTo(allowed) > 0) {
      cancellation.cancel(
          ErrorCode.DEADLINE_EXCEEDED,
          "The query was stopped after %d s. Narrow it, or give a longer timeout."
              .formatted(allowed.toSeconds()));
    }
    ReplyStream out = reply;
    if (out != null && out.blockedFor(LONGEST_STALL)) {
      cancellation.cancel(ErrorCode.CANCELLED, "The client stopped reading.");
    }
    if (out != null && cancellation.isCancelled()) {
      out.breakBlockedWrite();
    }
  }

  /** Throws if the client has hung up, as it has after giving up on a request that is read late. */
  public void requireClientWaits() {
    checkState(bodyRead, "a hang-up shows only behind the body");
    watchForHangUp();
    connection.awaitReadAhead();
    Uninterruptibles.sleepUninterruptibly(HANG_UP_NOTICED);
    cancellation.check();
  }

  private synchronized void watchForHangUp() {
    if (bodyRead && mayReadAhead) {
      mayReadAhead = false;
      connection.onHangUp(() -> cancellation.cancel(ErrorCode.CANCELLED, CLIENT_LEFT));
    }
  }

  /** After this, Helidon reads from the connection again. */
  synchronized void end() {
    mayReadAhead = false;
  }

  private static SeqshardException badInput(String message) {
    return new SeqshardException(ErrorCode.BAD_INPUT, message);
  }
}
