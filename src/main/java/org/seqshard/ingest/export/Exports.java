package org.seqshard.ingest.export;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.common.BulkMemory;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.MemoryBudget;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.WorkMemory;
import org.seqshard.index.bins.ContigRoom;
import org.seqshard.index.spill.Spill;
import org.seqshard.ingest.transfer.Parts;
import org.seqshard.wire.SampleRecord;

/** Writes samples' FASTA files, as many at once as the heap has room for. */
public final class Exports {
  private static final int AT_ONCE = 8;
  private static final int STEP_BYTES = 1 << 17;

  /** For each spill the list of contigs is read again, so a spill has this many bases a contig. */
  private static final long SPILLED_BASES_A_CONTIG = 256;

  private final Catalog catalog;
  private final Parts parts;
  private final Path scratch;
  private final Semaphore places = new Semaphore(AT_ONCE);

  public Exports(Catalog catalog, Parts parts, Path scratch) {
    this.catalog = catalog;
    this.parts = parts;
    this.scratch = scratch;
  }

  /** All of the FASTA if no region is named. */
  public void write(String name, @Nullable String region, Supplier<OutputStream> out) {
    if (!places.tryAcquire()) {
      throw new SeqshardException(
          ErrorCode.OVERLOADED, "This node is busy with other exports. Try again, or try another.");
    }
    try (StateHold hold = catalog.hold()) {
      SampleRecord sample = hold.state().dataset().sample(name);
      var stored = new StoredSample(catalog, parts, hold.state(), sample.getId());
      long contigs = sample.getContigs();
      if (region != null) {
        var _ =
            send(
                contigs,
                out,
                to -> {
                  stored.exportRegion(region, to);
                  return 0;
                });
        return;
      }
      long bases =
          ContigRoom.isTakenBy(contigs) ? SPILLED_BASES_A_CONTIG * contigs : Long.MAX_VALUE;
      for (int next = 0; next < contigs; ) {
        int first = next;
        next = send(contigs, out, to -> stored.exportContigs(first, bases, to));
      }
    } finally {
      places.release();
    }
  }

  /** Loads wait for the room for many contigs, so its holder must not wait for a client. */
  private int send(
      long contigs, Supplier<OutputStream> out, ToIntFunction<Supplier<OutputStream>> writer) {
    if (!ContigRoom.isTakenBy(contigs)) {
      return WorkMemory.call(MemoryBudget.OF_HEAP, () -> writer.applyAsInt(out));
    }
    try (var spill = new Spill(scratch)) {
      int result =
          BulkMemory.OF_HEAP.untilDone(
              () -> {
                // Only the directory is charged, so a try that gives way has written nothing.
                ContigRoom.await(contigs);
                return writer.applyAsInt(() -> into(spill));
              });
      MemorySegment all = spill.read();
      OutputStream client = out.get();
      for (long at = 0; at < all.byteSize(); at += STEP_BYTES) {
        client.write(
            all.asSlice(at, Math.min(STEP_BYTES, all.byteSize() - at))
                .toArray(ValueLayout.JAVA_BYTE));
      }
      return result;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static OutputStream into(Spill spill) {
    return new OutputStream() {
      @Override
      public void write(int b) {
        write(new byte[] {(byte) b}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int from, int length) {
        spill.write(MemorySegment.ofArray(bytes).asSlice(from, length));
      }
    };
  }
}
