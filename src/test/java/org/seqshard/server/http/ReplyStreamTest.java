package org.seqshard.server.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.helidon.webserver.http.ServerResponse;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.seqshard.common.Cancellation;

class ReplyStreamTest {
  @Test
  void interruptThatComesAsAWriteEndsDoesNotOutliveIt() {
    List<ReplyStream> replies = new ArrayList<>();
    List<Boolean> interruptedInWrites = new ArrayList<>();
    var response =
        (ServerResponse)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ServerResponse.class},
                (_, _, _) -> {
                  replies.getFirst().breakBlockedWrite();
                  return interruptedInWrites.add(Thread.currentThread().isInterrupted());
                });
    replies.add(new ReplyStream(response, new Cancellation(), () -> {}));

    replies.getFirst().finish();

    assertFalse(Thread.interrupted());
    assertEquals(List.of(true), interruptedInWrites);
  }
}
