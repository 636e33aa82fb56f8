package org.seqshard.ingest;

import io.grpc.stub.StreamObserver;
import org.seqshard.cluster.net.Calls;
import org.seqshard.ingest.build.BinBuilder;
import org.seqshard.ingest.build.OrderSender;
import org.seqshard.ingest.build.SuffixBuilder;
import org.seqshard.ingest.purge.Sweeper;
import org.seqshard.ingest.transfer.PartSender;
import org.seqshard.ingest.transfer.PartSource;
import org.seqshard.ingest.transfer.Uploads;
import org.seqshard.ingest.upload.SharedGuide;
import org.seqshard.wire.BinTask;
import org.seqshard.wire.HomesReply;
import org.seqshard.wire.HomesRequest;
import org.seqshard.wire.IngestGrpc;
import org.seqshard.wire.Orders;
import org.seqshard.wire.PartsChunk;
import org.seqshard.wire.PartsRequest;
import org.seqshard.wire.SpreadRequest;
import org.seqshard.wire.SuffixSampleTask;
import org.seqshard.wire.SuffixTask;
import org.seqshard.wire.SweepResult;
import org.seqshard.wire.SweepTask;
import org.seqshard.wire.TaskResult;
import org.seqshard.wire.TaskResults;
import org.seqshard.wire.UploadList;

/** Answers the calls of coordinators and builders. */
final class IngestService extends IngestGrpc.IngestImplBase {
  private final SharedGuide guide;
  private final Uploads uploads;
  private final PartSource parts;
  private final BinBuilder bins;
  private final SuffixBuilder suffixes;
  private final Sweeper sweeper;
  private final OrderSender couriers;

  IngestService(
      SharedGuide guide,
      Uploads uploads,
      PartSource parts,
      BinBuilder bins,
      SuffixBuilder suffixes,
      Sweeper sweeper,
      OrderSender couriers) {
    this.guide = guide;
    this.uploads = uploads;
    this.parts = parts;
    this.bins = bins;
    this.suffixes = suffixes;
    this.sweeper = sweeper;
    this.couriers = couriers;
  }

  @Override
  public void findHomes(HomesRequest request, StreamObserver<HomesReply> reply) {
    Calls.answer(reply, () -> guide.answer(request));
  }

  @Override
  public void holdUploads(UploadList list, StreamObserver<UploadList> reply) {
    Calls.answer(
        reply,
        () ->
            UploadList.newBuilder()
                .addAllUploads(
                    list.getUploadsList().stream().filter(u -> !uploads.hold(u)).toList())
                .build());
  }

  @Override
  public void discardUploads(UploadList list, StreamObserver<UploadList> reply) {
    Calls.answer(
        reply,
        () -> {
          list.getUploadsList().forEach(uploads::discard);
          return UploadList.getDefaultInstance();
        });
  }

  @Override
  public void readParts(PartsRequest request, StreamObserver<PartsChunk> reply) {
    var sender = new PartSender(reply);
    Thread.startVirtualThread(() -> sender.send(() -> parts.read(request)));
  }

  @Override
  public void forward(Orders orders, StreamObserver<TaskResults> reply) {
    Calls.answer(
        reply,
        () ->
            TaskResults.newBuilder()
                .addAllResults(couriers.deliver(orders.getOrdersList()))
                .build());
  }

  @Override
  public void spread(SpreadRequest request, StreamObserver<TaskResult> reply) {
    Calls.answer(
        reply, () -> TaskResult.newBuilder().setSpread(couriers.copy().spread(request)).build());
  }

  @Override
  public void relayUploads(BinTask task, StreamObserver<TaskResult> reply) {
    Calls.answer(reply, () -> bins.relay(task));
  }

  @Override
  public void buildBins(BinTask task, StreamObserver<TaskResult> reply) {
    Calls.answer(reply, () -> bins.run(task));
  }

  @Override
  public void sampleSuffixes(SuffixSampleTask task, StreamObserver<TaskResult> reply) {
    Calls.answer(reply, () -> suffixes.sample(task));
  }

  @Override
  public void mergeSuffixes(SuffixTask task, StreamObserver<TaskResult> reply) {
    Calls.answer(reply, () -> suffixes.run(task));
  }

  @Override
  public void sweep(SweepTask task, StreamObserver<SweepResult> reply) {
    Calls.answer(reply, () -> sweeper.run(task));
  }
}
