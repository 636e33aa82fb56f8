package org.seqshard.cluster.catalog.images;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import com.google.common.collect.Lists;
import com.google.protobuf.MessageLite;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.seqshard.cluster.catalog.Ids;
import org.seqshard.cluster.net.Calls;
import org.seqshard.cluster.net.Timing;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.CatalogImage;
import org.seqshard.wire.CatalogImagesGrpc;
import org.seqshard.wire.ImagePages;
import org.seqshard.wire.PageRequest;

/** Keeps the pages of large images for other nodes to fetch. Thread-safe. */
public final class ImageShelf extends CatalogImagesGrpc.CatalogImagesImplBase {
  static final int PAGE_BYTES = 8 << 20;

  /** A voter's image waits here until the slowest of the others has read its own log. */
  private static final Duration KEPT = Duration.ofMinutes(5);

  private final String name;
  private final Cache<Long, List<CatalogImage>> images =
      Caffeine.newBuilder().expireAfterAccess(KEPT).scheduler(Scheduler.systemScheduler()).build();
  private final Cache<Long, Boolean> beingRead =
      Caffeine.newBuilder().expireAfterWrite(Timing.CALL).build();

  public ImageShelf(String name) {
    this.name = name;
  }

  /** What to send in place of the image. {@link Images#whole} undoes it. */
  public CatalogImage abridge(CatalogImage image) {
    if (image.getSerializedSize() <= PAGE_BYTES) {
      return image;
    }
    List<CatalogImage> pages = new ArrayList<>();
    pages.addAll(cut(image.getRangesList(), CatalogImage.Builder::addRanges));
    pages.addAll(cut(image.getSamplesList(), CatalogImage.Builder::addSamples));
    long id = Ids.draw();
    images.put(id, pages);
    beingRead.put(id, true);
    var where = ImagePages.newBuilder().setNode(name).setId(id).setCount(pages.size());
    return image.toBuilder().clearRanges().clearSamples().setPages(where).build();
  }

  private static <T extends MessageLite> List<CatalogImage> cut(
      List<T> items, BiConsumer<CatalogImage.Builder, T> add) {
    List<CatalogImage.Builder> pages = new ArrayList<>();
    long room = 0;
    for (T item : items) {
      if (room < item.getSerializedSize() || pages.isEmpty()) {
        pages.add(CatalogImage.newBuilder());
        room = PAGE_BYTES;
      }
      add.accept(pages.getLast(), item);
      room -= item.getSerializedSize();
    }
    return Lists.transform(pages, CatalogImage.Builder::build);
  }

  /** About how much is on its way to readers, each of which fetches a page at a time. */
  public long sendingBytes() {
    return beingRead.asMap().keySet().stream().mapToLong(_ -> PAGE_BYTES).sum();
  }

  @Override
  public void page(PageRequest request, StreamObserver<CatalogImage> reply) {
    Calls.answer(reply, () -> page(request.getId(), request.getPage()));
  }

  private CatalogImage page(long id, int page) {
    List<CatalogImage> pages = images.getIfPresent(id);
    if (pages == null) {
      throw new SeqshardException(ErrorCode.UNAVAILABLE, name + " no longer has that catalog.");
    }
    if (page < pages.size() - 1) {
      beingRead.put(id, true);
    } else {
      beingRead.invalidate(id);
    }
    return pages.get(page);
  }
}
