package org.seqshard.server.routes;

import java.io.IOException;
import org.seqshard.common.Json;
import org.seqshard.common.MemoryBudget;
import org.seqshard.common.columns.Result;
import org.seqshard.formats.output.OutputFormat;
import org.seqshard.server.admission.Admission;
import org.seqshard.server.admission.LaneTicket;
import org.seqshard.server.http.Access;
import org.seqshard.server.http.Exchange;
import org.seqshard.server.http.Route;

/**
 * Writes rows that the caller holds in another format. The console saves its answers so, since a
 * second run of a query may give other rows.
 */
record ConvertRoute(Admission admission) {
  /** As the body, as text while it is parsed, as a value, and escaped or encoded for the answer. */
  private static final int COPIES_OF_A_BODY = 12;

  /** A short string with its array, and its entries in a map and in that map's sorted copy. */
  private static final int VALUE_BYTES = 128;

  /** Arrow starts each vector with room for some 4,000 values, and a map has three vectors. */
  private static final int ARROW_COLUMN_BYTES = 128 << 10;

  Route route() {
    return Route.post("/v1/convert", Access.READER, this::convert);
  }

  private void convert(Exchange exchange) throws IOException {
    var body = new AdmittedBody(exchange);
    OutputFormat format = QueryRoute.format(exchange);
    body.use(admission, (ticket, bytes) -> write(exchange, ticket, bytes, format));
  }

  private static void write(Exchange exchange, LaneTicket ticket, byte[] body, OutputFormat format)
      throws IOException {
    ticket.setSql("(converting an answer)");
    try (MemoryBudget.Lease memory = MemoryBudget.OF_HEAP.new Lease("The answer to convert")) {
      memory.take((long) COPIES_OF_A_BODY * body.length + VALUE_BYTES * Json.countValues(body));
      Result result = Json.readRequest(body, AnswerBody.class).result();
      if (format == OutputFormat.ARROW) {
        memory.take((long) ARROW_COLUMN_BYTES * result.headings().size());
      }
      format.check(result.headings());
      exchange.send(
          format.contentType(),
          out -> exchange.note("rows", format.write(result, out)),
          ticket::beginAnswer);
    }
  }
}
