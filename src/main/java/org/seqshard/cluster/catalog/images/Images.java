package org.seqshard.cluster.catalog.images;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.seqshard.cluster.catalog.SharedRecords;
import org.seqshard.cluster.net.Calls;
import org.seqshard.cluster.net.Network;
import org.seqshard.cluster.net.Timing;
import org.seqshard.wire.CatalogImage;
import org.seqshard.wire.CatalogImagesGrpc;
import org.seqshard.wire.ImagePages;
import org.seqshard.wire.PageRequest;

/** The receiving end of an {@link ImageShelf}. */
public final class Images {
  private Images() {}

  /** The image with its pages, if it has any, fetched from the node that keeps them. */
  public static CompletableFuture<CatalogImage> whole(CatalogImage image, Network network) {
    CompletableFuture<CatalogImage.Builder> whole = completedFuture(image.toBuilder().clearPages());
    for (int number = 0; number < image.getPages().getCount(); number++) {
      int page = number;
      whole = whole.thenCompose(soFar -> addPage(soFar, image.getPages(), page, network));
    }
    return whole.thenApply(CatalogImage.Builder::build);
  }

  private static CompletableFuture<CatalogImage.Builder> addPage(
      CatalogImage.Builder image, ImagePages pages, int number, Network network) {
    var request = PageRequest.newBuilder().setId(pages.getId()).setPage(number).build();
    var stub =
        CatalogImagesGrpc.newStub(network.channel(pages.getNode()))
            .withDeadline(network.deadline(Timing.LONG_CALL.toNanos()));
    return Calls.<CatalogImage>ask(pages.getNode(), reply -> stub.page(request, reply))
        .thenApplyAsync(
            page ->
                image
                    .addAllRanges(page.getRangesList())
                    .addAllSamples(page.getSamplesList().stream().map(SharedRecords::of).toList()),
            Thread::startVirtualThread);
  }

  /** The deadline of a call in which another node reads or fetches an image like this one. */
  public static Duration patience(CatalogImage image) {
    int pages = image.getPages().getCount() + image.getSerializedSize() / ImageShelf.PAGE_BYTES;
    return Timing.LONG_CALL.multipliedBy(1 + pages);
  }
}
