package org.seqshard.ingest.transfer;

import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.seqshard.cluster.net.RpcErrors;
import org.seqshard.common.Foreground;
import org.seqshard.wire.PartsChunk;

/** Streams parts no faster than their reader takes them. */
public final class PartSender {
  /** A query's call may have to wait behind one chunk. */
  private static final int SMALL_CHUNK_BYTES = 64 << 10;

  private static final int LARGE_CHUNK_BYTES = 512 << 10;

  private final ServerCallStreamObserver<PartsChunk> call;
  private final Semaphore wakeUps = new Semaphore(0);

  /** Must be made before the gRPC handler returns. */
  public PartSender(StreamObserver<PartsChunk> reply) {
    this.call = (ServerCallStreamObserver<PartsChunk>) reply;
    call.setOnReadyHandler(wakeUps::release);
    call.setOnCancelHandler(wakeUps::release);
  }

  public void send(Supplier<List<MemorySegment>> source) {
    try {
      List<MemorySegment> parts = source.get();
      var sealed = SealedParts.of(parts);
      var head = PartsChunk.newBuilder();
      parts.forEach(part -> head.addLengths(part.byteSize()));
      call.onNext(head.build());
      long bytes = parts.stream().mapToLong(MemorySegment::byteSize).sum();
      int chunkBytes = Foreground.isBusy() ? SMALL_CHUNK_BYTES : LARGE_CHUNK_BYTES;
      var buffer = ByteBuffer.allocate((int) Math.min(bytes, chunkBytes));
      for (MemorySegment part : parts) {
        for (long at = 0; at < part.byteSize(); ) {
          long step = Math.min(buffer.remaining(), part.byteSize() - at);
          if (!buffer.put(part.asSlice(at, step).asByteBuffer()).hasRemaining()) {
            flush(buffer);
          }
          at += step;
        }
      }
      flush(buffer);
      sealed.requireUnchanged();
      call.onCompleted();
    } catch (RuntimeException | Error e) {
      call.onError(RpcErrors.toStatus(e));
    }
  }

  private void flush(ByteBuffer buffer) {
    Foreground.giveWay(buffer.position());
    while (!call.isReady()) {
      if (call.isCancelled()) {
        throw Status.CANCELLED.asRuntimeException();
      }
      wakeUps.acquireUninterruptibly();
    }
    // gRPC has copied the message by the time that it returns.
    var data = UnsafeByteOperations.unsafeWrap(buffer.flip());
    call.onNext(PartsChunk.newBuilder().setData(data).build());
    buffer.clear();
  }
}
