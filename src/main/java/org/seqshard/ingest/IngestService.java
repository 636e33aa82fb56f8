package org.seqshard.ingest;

import io.grpc.stub.StreamObserver;
import java.util.function.Function;
import org.seqshard.cluster.net.Calls;
import org.seqshard.ingest.build.BuildRunner;
import org.seqshard.ingest.build.BuildWorker;
import org.seqshard.ingest.purge.FreeRoom;
import org.seqshard.ingest.purge.Sweeper;
import org.seqshard.ingest.transfer.PartSender;
import org.seqshard.ingest.transfer.PartSource;
import org.seqshard.ingest.transfer.Stalls;
import org.seqshard.ingest.transfer.Uploads;
import org.seqshard.ingest.upload.SecondCopies;
import org.seqshard.ingest.upload.SharedGuide;
import org.seqshard.wire.BuildReport;
import org.seqshard.wire.BuildReportRequest;
import org.seqshard.wire.ChangeReply;
import org.seqshard.wire.ChangeRequest;
import org.seqshard.wire.DiskReport;
import org.seqshard.wire.DiskRequest;
import org.seqshard.wire.HomesReply;
import org.seqshard.wire.HomesRequest;
import org.seqshard.wire.IngestGrpc;
import org.seqshard.wire.Order;
import org.seqshard.wire.PartsChunk;
import org.seqshard.wire.PartsRequest;
import org.seqshard.wire.RecallReply;
import org.seqshard.wire.RecallRequest;
import org.seqshard.wire.RoomReport;
import org.seqshard.wire.SweepResult;
import org.seqshard.wire.SweepTask;
import org.seqshard.wire.TaskResult;
import org.seqshard.wire.UploadList;

/** Answers the calls of coordinators and builders. */
final class IngestService extends IngestGrpc.IngestImplBase {
  private final SharedGuide guide;
  private final Uploads uploads;
  private final SecondCopies seconds;
  private final PartSource parts;
  private final BuildWorker worker;
  private final BuildRunner builds;
  private final Sweeper sweeper;
  private final Stalls stalls;
  private final FreeRoom room;
  private final Function<ChangeRequest, ChangeReply> committer;

  IngestService(
      SharedGuide guide,
      Uploads uploads,
      SecondCopies seconds,
      PartSource parts,
      BuildWorker worker,
      BuildRunner builds,
      Sweeper sweeper,
      Stalls stalls,
      FreeRoom room,
      Function<ChangeRequest, ChangeReply> committer) {
    this.guide = guide;
    this.uploads = uploads;
    this.seconds = seconds;
    this.parts = parts;
    this.worker = worker;
    this.builds = builds;
    this.sweeper = sweeper;
    this.stalls = stalls;
    this.room = room;
    this.committer = committer;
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
  public void copyUploads(UploadList list, StreamObserver<UploadList> reply) {
    Calls.answer(
        reply,
        () -> {
          seconds.receive(list);
          return UploadList.getDefaultInstance();
        });
  }

  @Override
  public void discardUploads(UploadList list, StreamObserver<UploadList> reply) {
    Calls.answer(
        reply,
        () -> {
          list.getUploadsList()
              .forEach(list.getCommitted() ? uploads::discardCommitted : uploads::discard);
          return UploadList.getDefaultInstance();
        });
  }

  @Override
  public void readParts(PartsRequest request, StreamObserver<PartsChunk> reply) {
    var sender = new PartSender(reply);
    Thread.startVirtualThread(() -> sender.send(() -> parts.read(request)));
  }

  @Override
  public void obey(Order order, StreamObserver<TaskResult> reply) {
    Calls.answer(reply, () -> worker.obey(order));
  }

  @Override
  public void recall(RecallRequest request, StreamObserver<RecallReply> reply) {
    Calls.answer(reply, () -> worker.recall(request));
  }

  @Override
  public void commitChange(ChangeRequest request, StreamObserver<ChangeReply> reply) {
    Calls.answer(reply, () -> committer.apply(request));
  }

  @Override
  public void reportBuild(BuildReportRequest request, StreamObserver<BuildReport> reply) {
    Calls.answerNow(reply, () -> builds.ownReport().orElse(BuildReport.getDefaultInstance()));
  }

  @Override
  public void reportDisk(DiskRequest request, StreamObserver<DiskReport> reply) {
    Calls.answerNow(reply, stalls::ownReport);
  }

  @Override
  public void reportRoom(DiskRequest request, StreamObserver<RoomReport> reply) {
    Calls.answer(reply, room::ownReport);
  }

  @Override
  public void sweep(SweepTask task, StreamObserver<SweepResult> reply) {
    Calls.answer(reply, () -> sweeper.run(task));
  }
}
