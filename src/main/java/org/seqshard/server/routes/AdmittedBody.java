package org.seqshard.server.routes;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import org.apache.commons.io.function.IOBiConsumer;
import org.seqshard.common.MemoryBudget;
import org.seqshard.server.admission.Admission;
import org.seqshard.server.admission.LaneTicket;
import org.seqshard.server.http.Exchange;

/** Reads a request's body and works on it, in a query's place and under its user's memory limit. */
final class AdmittedBody {
  private static final int LIGHT_BYTES = 64 << 10;

  private final Exchange exchange;
  private final byte[] start;

  AdmittedBody(Exchange exchange) throws IOException {
    this.exchange = exchange;
    this.start = exchange.startOfBody(LIGHT_BYTES);
  }

  void use(Admission admission, IOBiConsumer<LaneTicket, byte[]> work) throws IOException {
    try (LaneTicket ticket = admission.admit(exchange.caller().name(), exchange.cancellation())) {
      var claim =
          MemoryBudget.OF_HEAP
          .new Claim(ticket.user(), ticket::answerHasBegun, exchange.cancellation());
      claim.run(() -> work.accept(ticket, whole(ticket)));
    }
  }

  /** A body of 16 MiB is read only by a request that has a heavy place. */
  private byte[] whole(LaneTicket ticket) throws IOException {
    if (start.length < LIGHT_BYTES) {
      return start;
    }
    ticket.becomeHeavy();
    return Bytes.concat(start, exchange.body());
  }
}
