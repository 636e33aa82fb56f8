package org.seqshard.cluster.catalog;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.List;
import java.util.function.LongConsumer;
import org.seqshard.common.WorkMemory;
import org.seqshard.common.api.ChangeRules;
import org.seqshard.wire.SampleRecord;

/**
 * The heap that the samples' records take after a start. Until then a retagged record shares its
 * text with the one before, and takes less.
 */
public final class CatalogWeight {
  private static final int RECORD_BYTES = 800;
  private static final int ATTRIBUTE_BYTES = 56;
  private static final int TRACK_BYTES = 180;

  private final LoadingCache<SampleRecord, Long> byRecord =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build(CatalogWeight::of);
  private List<SampleRecord> weighed = List.of();

  private CatalogWeight() {}

  /** Tells the bytes now, and whenever the records change. */
  public static void follow(Catalog catalog, LongConsumer listener) {
    var weight = new CatalogWeight();
    catalog.onChange(state -> weight.tell(state.samples(), listener));
  }

  @SuppressWarnings("ReferenceEquality") // Most commands leave the list alone.
  private synchronized void tell(List<SampleRecord> records, LongConsumer listener) {
    if (records != weighed) {
      weighed = records;
      listener.accept(records.stream().mapToLong(byRecord::get).sum());
    }
  }

  private static long of(SampleRecord record) {
    return RECORD_BYTES
        + (long) ATTRIBUTE_BYTES * record.getAttributesCount()
        + (long) TRACK_BYTES * record.getTracksCount()
        + ChangeRules.description(record).mapToLong(WorkMemory::bytesOf).sum();
  }
}
