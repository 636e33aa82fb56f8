package org.seqshard.ingest.build;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import java.util.List;
import org.seqshard.ingest.transfer.Parts;
import org.seqshard.ingest.transfer.Slice;
import org.seqshard.wire.PartsRequest;
import org.seqshard.wire.Range;
import org.seqshard.wire.Supply;

/** What a batch's uploads hold for some bin ranges, pulled to their builder or to a relay. */
final class StagedSlices implements AutoCloseable {
  private final ListMultimap<Integer, Slice> byRange =
      MultimapBuilder.hashKeys().arrayListValues().build();
  private final Parts.Pulled pulled;

  StagedSlices(long build, List<Range> ranges, List<Supply> supplies, Parts parts) {
    this.pulled = parts.pull(build, ranges, supplies, PartsRequest.Builder::setUploads);
    for (Supply supply : supplies) {
      Slice.ofParts(pulled.from(supply.getNode()))
          .forEach(slice -> byRange.put(slice.head().getRange(), slice));
    }
  }

  List<Slice> of(Range range) {
    return byRange.get((int) range.getLow().getKey());
  }

  @Override
  public void close() {
    pulled.close();
  }
}
