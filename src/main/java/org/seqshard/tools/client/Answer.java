package org.seqshard.tools.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.commons.io.function.IOConsumer;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Json;
import org.seqshard.common.SeqshardException;

/**
 * A reply whose body is still to be read. Each way of reading it throws unless it arrives whole.
 */
public final class Answer implements AutoCloseable {
  private final URI node;
  private final HttpResponse<InputStream> response;
  private final InputStream body;
  private final Runnable onClose;

  /** Each read is limited until the action that the supplier gave for it is run. */
  Answer(URI node, HttpResponse<InputStream> response, Supplier<Runnable> limit, Runnable onClose) {
    this.body =
        new FilterInputStream(response.body()) {
          @Override
          public int read(byte[] into, int from, int length) throws IOException {
            Runnable unlimit = limit.get();
            try {
              return in.read(into, from, length);
            } finally {
              unlimit.run();
            }
          }
        };
    this.node = node;
    this.response = response;
    this.onClose = onClose;
  }

  /** The dataset version that a query read. */
  public long version() {
    return response.headers().firstValueAsLong("Seqshard-Version").orElseThrow();
  }

  public Optional<String> header(String name) {
    return response.headers().firstValue(name);
  }

  /** The body as a stream, which throws IOException if the transfer breaks. */
  public InputStream body() {
    return body;
  }

  public byte[] bytes() {
    try (this) {
      return body().readAllBytes();
    } catch (IOException e) {
      throw broken(e);
    }
  }

  public String text() {
    return new String(bytes(), UTF_8);
  }

  public <T> T json(Class<T> type) {
    try {
      return Json.readReply(bytes(), type);
    } catch (IOException e) {
      throw new SeqshardException(
          ErrorCode.UNAVAILABLE,
          "%s answered %d, but not as a seqshard node would. Check the URL."
              .formatted(node, response.statusCode()),
          e);
    }
  }

  /** Copies the body. An IOException is the destination's. */
  public void copyTo(OutputStream out) throws IOException {
    try (this) {
      byte[] buffer = new byte[1 << 16];
      for (int length = read(buffer); length >= 0; length = read(buffer)) {
        out.write(buffer, 0, length);
      }
    }
  }

  public boolean hasType(String contentType) {
    return response.headers().allValues("Content-Type").contains(contentType);
  }

  /** An IOException is the action's. */
  public void forEachLine(IOConsumer<String> action) throws IOException {
    try (this) {
      var lines = new BufferedReader(new InputStreamReader(body(), UTF_8));
      for (String line = readLine(lines); line != null; line = readLine(lines)) {
        action.accept(line);
      }
    }
  }

  private @Nullable String readLine(BufferedReader lines) {
    try {
      return lines.readLine();
    } catch (IOException e) {
      throw broken(e);
    }
  }

  private int read(byte[] buffer) {
    try {
      return body().read(buffer);
    } catch (IOException e) {
      throw broken(e);
    }
  }

  private SeqshardException broken(IOException cause) {
    return new SeqshardException(
        ErrorCode.UNAVAILABLE,
        "The transfer from %s broke, so the answer is incomplete. That node's audit log says why."
            .formatted(node),
        cause);
  }

  /** Tells the node to stop, if the body is not yet read. */
  @Override
  public void close() {
    onClose.run();
    try {
      body().close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
