package org.seqshard.ingest.export;

import java.io.OutputStream;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.bins.ContigRoom;
import org.seqshard.ingest.transfer.Parts;
import org.seqshard.wire.SampleRecord;

/** Writes samples' FASTA files, as many at once as the heap has room for. */
public final class Exports {
  private static final int AT_ONCE = 8;

  private final Catalog catalog;
  private final Parts parts;
  private final Semaphore places = new Semaphore(AT_ONCE);

  public Exports(Catalog catalog, Parts parts) {
    this.catalog = catalog;
    this.parts = parts;
  }

  /** All of the FASTA if no region is named. */
  public void write(String name, @Nullable String region, Supplier<OutputStream> out) {
    if (!places.tryAcquire()) {
      throw new SeqshardException(
          ErrorCode.OVERLOADED, "This node is busy with other exports. Try again, or try another.");
    }
    try (StateHold hold = catalog.hold()) {
      SampleRecord sample = hold.state().dataset().sample(name);
      try (var _ = ContigRoom.of(sample.getContigs())) {
        new StoredSample(catalog, parts, hold.state(), sample.getId()).export(region, out);
      }
    } finally {
      places.release();
    }
  }
}
