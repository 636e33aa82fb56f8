package org.seqshard.ingest.build;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.List;
import org.seqshard.ingest.transfer.Parts;
import org.seqshard.ingest.transfer.Slice;
import org.seqshard.wire.Addition;
import org.seqshard.wire.PartsRequest;
import org.seqshard.wire.Range;

/** What a batch's uploads hold for a bin range, pulled to its builder. */
final class StagedSlices implements AutoCloseable {
  private final List<Slice> slices = new ArrayList<>();
  private final Parts.Pulled pulled;

  StagedSlices(Range range, List<Addition> additions, Parts parts) {
    var bounds = Range.newBuilder().setLow(range.getLow()).setHigh(range.getHigh());
    List<Parts.Want> wants = new ArrayList<>();
    additions.stream()
        .collect(groupingBy(addition -> addition.getUpload().getNode()))
        .forEach(
            (node, own) -> {
              var request = PartsRequest.newBuilder();
              request.getUploadsBuilder().setRange(bounds).addAllAdditions(own);
              wants.add(new Parts.Want(List.of(node), request.build()));
            });
    this.pulled = parts.pull(wants);
    for (int want = 0; want < wants.size(); want++) {
      slices.addAll(Slice.ofParts(pulled.of(want)));
    }
  }

  List<Slice> all() {
    return slices;
  }

  @Override
  public void close() {
    pulled.close();
  }
}
