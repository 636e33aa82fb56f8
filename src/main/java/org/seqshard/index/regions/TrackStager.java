package org.seqshard.index.regions;

import com.google.common.collect.Ordering;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Region;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.spill.ByteWriter;
import org.seqshard.index.spill.RecordSorter;
import org.seqshard.index.store.FileStore;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;

/** Takes one sample's track in any order, and makes a {@link StagedTrack} of it. */
public final class TrackStager implements Consumer<Region>, AutoCloseable {
  public static final int MAX_REGIONS_PER_BIN = CopyPlan.MAX_REGIONS_PER_BIN;

  // A small file of very long regions must not fill the disk with copies.
  private static final int USUAL_COPIES = 16;
  private static final long MAX_EXTRA_COPY_BYTES = 1L << 30;

  private final CopyPlan plan;
  private final FileStore store;
  private final RecordSorter copies;
  private final LabelSorter labels;
  private final ByteWriter bytes = new ByteWriter();
  private BigInteger sumOfHashes = BigInteger.ZERO;
  private BigInteger sumAsWritten = BigInteger.ZERO;
  private long spareCopyBytes = MAX_EXTRA_COPY_BYTES;
  private long regions;
  private long longest;

  /**
   * The file, and what identifies its content.
   *
   * @param digest of the regions with all their fields, whatever the order of rows and attributes
   * @param digestAsWritten with the attributes in the file's order, as stored up to release 0.2.0
   */
  public record Staged(
      FileRef file, long regions, long longest, ByteString digest, ByteString digestAsWritten) {}

  /** The bins are all those of the sample. */
  public TrackStager(List<Bin> bins, int halo, FileStore store) {
    this.plan = new CopyPlan(bins, halo);
    this.store = store;
    this.copies = new RecordSorter(store.folder());
    this.labels = new LabelSorter(store.folder());
  }

  @Override
  public void accept(Region region) {
    StoredRegion stored = StoredRegion.of(region);
    var payload = stored.writeTo(bytes.clear()).segment();
    List<Bin> reached = plan.add(region.chrom(), stored);
    spareCopyBytes += (USUAL_COPIES - reached.size()) * payload.byteSize();
    if (spareCopyBytes < 0) {
      throw new SeqshardException(
          ErrorCode.TOO_LARGE,
          ("The track has too many long regions, such as %s:%d-%d, each of which is stored in every"
                  + " bin that it reaches. Merge them, or drop their attributes.")
              .formatted(region.chrom(), region.start() + 1, region.end()));
    }
    for (Bin bin : reached) {
      copies.add(CopyPlan.fileOrder(bin), region.start(), payload);
    }
    labels.addRegion(region.name(), reached);
    BigInteger own = hash(region.chrom(), stored);
    sumAsWritten = sumAsWritten.add(own);
    if (!Ordering.natural().isOrdered(region.attributes().keySet())) {
      own = hash(region.chrom(), stored.withAttributes(new TreeMap<>(region.attributes())));
    }
    sumOfHashes = sumOfHashes.add(own);
    regions++;
    longest = Math.max(longest, region.end() - region.start());
  }

  private BigInteger hash(String chrom, StoredRegion region) {
    byte[] all = region.writeTo(bytes.clear()).text(chrom).toArray();
    return new BigInteger(1, Hashing.sha256().hashBytes(all).asBytes());
  }

  public Staged finish() {
    try (var out = store.create(FileKind.STAGED_TRACK)) {
      StagedTrack.write(plan, copies, labels, out);
      return new Staged(
          out.finish(),
          regions,
          longest,
          ByteString.copyFrom(sumOfHashes.toByteArray()),
          ByteString.copyFrom(sumAsWritten.toByteArray()));
    }
  }

  @Override
  public void close() {
    try (labels) {
      copies.close();
    }
  }
}
