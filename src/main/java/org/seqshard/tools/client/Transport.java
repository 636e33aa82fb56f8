package org.seqshard.tools.client;

import com.google.common.base.Enums;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import javax.net.ssl.SSLHandshakeException;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.CallState;
import org.seqshard.common.api.Ticket;
import org.seqshard.tools.client.SilenceWatch.Sign;

/** Sends one call to one node, and turns every way of failing into a SeqshardException. */
final class Transport implements AutoCloseable {
  private static final Set<String> OPEN_TO_ALL = Set.of("/health", "/ready");
  private static final Duration CONNECTING = Duration.ofSeconds(5);

  /** A minute's worth. */
  private static final int MOST_CONNECTIONS = 12;

  private final HttpClient http;
  private final SilenceWatch silence;
  private final Credentials credentials;
  private final Map<URI, Ticket> tickets = new ConcurrentHashMap<>();
  private final Executor workers =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("client-", 0).factory());

  /** Whether any call has had a body that is read from a stream, which may block. */
  private volatile boolean uploaded;

  private record Failure(@Nullable Map<String, Object> error) {}

  Transport(Credentials credentials) {
    this.http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECTING)
            .sslContext(credentials.trust())
            .executor(this::execute)
            .build();
    this.silence = new SilenceWatch(http);
    this.credentials = credentials;
  }

  /**
   * The JDK's selector thread would wake a worker for every buffer of a reply, only to have it
   * queued for the reader. Other threads' tasks may look up a name, and so are handed over.
   */
  private void execute(Runnable task) {
    if (!uploaded && Thread.currentThread().getName().endsWith("SelectorManager")) {
      task.run();
    } else {
      workers.execute(task);
    }
  }

  Answer send(URI node, Call call, Duration patience) {
    return send(node, call, patience, () -> false);
  }

  /**
   * Without TLS, only a listener that has proved itself gets a call, and never the token.
   *
   * @param inVain asked now and then during a long call: whether another node would do better
   */
  Answer send(URI node, Call call, Duration patience, BooleanSupplier inVain) {
    if (OPEN_TO_ALL.contains(call.target())) {
      return outlastCrowd(node, call, null, patience, inVain);
    }
    if (node.getScheme().equals("https")) {
      return outlastCrowd(node, call, credentials.token(), patience, inVain);
    }
    Ticket kept = tickets.get(node);
    Ticket ticket = kept == null ? greet(node, patience) : kept;
    for (int tried = 1; ; tried++) {
      tickets.put(node, ticket);
      try {
        return send(node, call, ticket.bearer(), patience, inVain);
      } catch (SeqshardException e) {
        if (e.code() == ErrorCode.UNAUTHENTICATED || e.code() == ErrorCode.UNAVAILABLE) {
          tickets.remove(node);
        }
        if (e.code() != ErrorCode.UNAUTHENTICATED) {
          throw e;
        }
        // Unless the token is refused here too, the node has restarted or a balancer chose another.
        ticket = greet(node, patience).and(ticket);
        if (tried > 1 && ThreadLocalRandom.current().nextBoolean()) {
          // Or one that takes the nodes in turn may give all greetings to some and calls to others.
          ticket = greet(node, patience).and(ticket);
        }
        if (tried == Ticket.MOST_RUNS) {
          throw new NotSent(
              node + " passes each call to another of many nodes. Use https, or a node's own URL.",
              e);
        }
        if (call.isStreamed()) {
          // The first try has read from the stream, which only the caller can start again.
          tickets.put(node, ticket);
          throw new NotSent(node + " has restarted.", e);
        }
      }
    }
  }

  /**
   * A node that is flooded with handshakes lets some wait, and is running all the same. No stream
   * is read before there is a connection.
   */
  private Answer outlastCrowd(
      URI node, Call call, @Nullable String bearer, Duration patience, BooleanSupplier inVain) {
    for (int tried = 1; ; tried++) {
      try {
        return send(node, call, bearer, patience, inVain);
      } catch (NotSent e) {
        boolean crowdedOut =
            e.getCause() instanceof HttpConnectTimeoutException
                && silence.wasHeardWithin(node, CONNECTING);
        if (!crowdedOut || tried == MOST_CONNECTIONS) {
          throw e;
        }
      }
    }
  }

  private Ticket greet(URI node, Duration patience) {
    var challenge = new Challenge(node, credentials);
    try {
      Answer greeting = send(node, Call.get(challenge.target()), null, patience, () -> false);
      // A node sends it in one piece, and a false listener could send it for ever.
      Runnable unlimit = silence.limit(patience, () -> Sign.NONE, greeting::close);
      try {
        return challenge.check(greeting.bytes());
      } finally {
        unlimit.run();
      }
    } catch (IOException e) {
      throw unproved(node, e);
    } catch (Silent | NotSent e) {
      throw e;
    } catch (SeqshardException e) {
      // Anyone could have said so, and another node may do better.
      throw switch (e.code()) {
        case CANCELLED -> e instanceof Refusal ? unproved(node, e) : e;
        case UNAVAILABLE, NO_QUORUM -> e;
        case UNAUTHENTICATED -> new NotSent(e.code(), e.getMessage(), e);
        default -> unproved(node, e);
      };
    }
  }

  private static NotSent unproved(URI node, Exception cause) {
    return new NotSent(
        "What listens at %s has not proved that it is this cluster's node, so it was not sent the token. It may be another program, or seqshard 0.1.0."
            .formatted(node),
        cause);
  }

  private Answer send(
      URI node, Call call, @Nullable String bearer, Duration patience, BooleanSupplier inVain) {
    // No "Expect: 100-continue". An upload may wait long for its turn, and the JDK's client takes
    // a 100 that is over 5 s late for the reply itself, whose body then never ends.
    var body = new WatchedBody(call.body());
    var request =
        HttpRequest.newBuilder(URI.create(node + call.target())).method(call.method(), body);
    if (bearer != null) {
      request.header("Authorization", "Bearer " + bearer);
    }
    Supplier<Sign> question;
    if (call.mayTakeHours()) {
      String id = UUID.randomUUID().toString();
      request.header(CallState.ID_HEADER, id);
      question =
          () ->
              body.isMoving() ? Sign.ALIVE : inVain.getAsBoolean() ? Sign.GONE : askAbout(node, id);
    } else {
      question = () -> Sign.NONE;
    }
    HttpResponse<InputStream> response =
        awaitHeaders(node, call, request.build(), question, patience);
    silence.heard(node);
    Runnable giveUp = () -> IOUtils.closeQuietly(response.body());
    var answer =
        new Answer(
            node,
            response,
            () -> silence.limit(call.longestWait(), question, giveUp),
            silence.watch(node, SilenceWatch.LONGEST, false, giveUp));
    if (response.statusCode() != 200) {
      throw refusal(node, answer.json(Failure.class));
    }
    return answer;
  }

  private Sign askAbout(URI node, String id) {
    try {
      Call question = Call.get("/v1/calls").with("id", id);
      return send(node, question, SilenceWatch.LONG).json(CallState.class).open()
          ? Sign.ALIVE
          : Sign.GONE;
    } catch (SeqshardException e) {
      // A node of release 0.2.0 cannot tell, and its builds take hours too.
      return e.code() == ErrorCode.NOT_FOUND ? Sign.ALIVE : Sign.NONE;
    }
  }

  private HttpResponse<InputStream> awaitHeaders(
      URI node, Call call, HttpRequest request, Supplier<Sign> question, Duration patience) {
    if (call.isStreamed()) {
      uploaded = true;
    }
    var reply = http.sendAsync(request, BodyHandlers.ofInputStream());
    Runnable unwatch = silence.watch(node, patience, call.isPartOfLoad(), () -> reply.cancel(true));
    Runnable unlimit = silence.limit(call.longestWait(), question, () -> reply.cancel(true));
    try {
      return reply.get();
    } catch (ExecutionException | CancellationException e) {
      throw lostContact(node, e);
    } catch (InterruptedException e) {
      reply.cancel(true);
      throw Client.interrupted(e);
    } finally {
      unwatch.run();
      unlimit.run();
    }
  }

  private static SeqshardException lostContact(URI node, Exception failure) {
    for (Throwable cause : Throwables.getCausalChain(failure)) {
      if (cause instanceof SeqshardException fromBody) {
        return fromBody;
      }
      if (cause instanceof ConnectException || cause instanceof HttpConnectTimeoutException) {
        return new NotSent("Cannot connect to " + node + ". Is the node running?", cause);
      }
      if (cause instanceof CancellationException) {
        return new Silent(node, cause);
      }
      if (cause instanceof SSLHandshakeException) {
        return new NotSent(
            "Cannot trust %s. Give the cluster's ca.pem with --ca. (%s)"
                .formatted(node, Throwables.getRootCause(cause).getMessage()),
            cause);
      }
    }
    return new SeqshardException(
        ErrorCode.UNAVAILABLE,
        "Lost contact with %s. (%s)".formatted(node, Throwables.getRootCause(failure).getMessage()),
        failure);
  }

  private static SeqshardException refusal(URI node, Failure failure) {
    if (failure.error == null) {
      return new SeqshardException(ErrorCode.UNAVAILABLE, node + " refused without a reason.");
    }
    var details = new HashMap<>(failure.error);
    ErrorCode code =
        Enums.getIfPresent(ErrorCode.class, String.valueOf(details.remove("code")))
            .or(ErrorCode.INTERNAL);
    return new Refusal(code, String.valueOf(details.remove("message")), details);
  }

  @Override
  public void close() {
    silence.close();
    http.shutdownNow();
  }

  /** The node was given up on, and may only have been slow. */
  static final class Silent extends SeqshardException {
    private static final long serialVersionUID = 1;

    Silent(URI node, Throwable cause) {
      super(ErrorCode.UNAVAILABLE, "Lost contact with " + node + ", which has gone silent.", cause);
    }
  }

  /** A node's own word on why it did not do as asked. */
  static final class Refusal extends SeqshardException {
    private static final long serialVersionUID = 1;

    Refusal(ErrorCode code, String message, Map<String, ?> details) {
      super(code, message, details, null);
    }
  }

  /** A failure that the node cannot have acted on. */
  static final class NotSent extends SeqshardException {
    private static final long serialVersionUID = 1;

    NotSent(String message, Throwable cause) {
      this(ErrorCode.UNAVAILABLE, message, cause);
    }

    NotSent(ErrorCode code, String message, Throwable cause) {
      super(code, message, cause);
    }
  }
}
