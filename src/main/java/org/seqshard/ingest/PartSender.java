package org.seqshard.ingest;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.seqshard.common.Foreground;
import org.seqshard.net.RpcErrors;
import org.seqshard.wire.PartsChunk;

/** Streams parts no faster than their reader takes them. */
final class PartSender {
  /** Small, since queries share the connection and a thousand builders may pull at once. */
  private static final int CHUNK_BYTES = 64 << 10;

  private final ServerCallStreamObserver<PartsChunk> call;
  private final Semaphore wakeUps = new Semaphore(0);

  /** Must be made before the gRPC handler returns. */
  PartSender(StreamObserver<PartsChunk> reply) {
    this.call = (ServerCallStreamObserver<PartsChunk>) reply;
    call.setOnReadyHandler(wakeUps::release);
    call.setOnCancelHandler(wakeUps::release);
  }

  void send(Supplier<List<MemorySegment>> source) {
    try {
      List<MemorySegment> parts = source.get();
      var sealed = SealedParts.of(parts);
      var head = PartsChunk.newBuilder();
      parts.forEach(part -> head.addLengths(part.byteSize()));
      call.onNext(head.build());
      var buffer = ByteBuffer.allocate(CHUNK_BYTES);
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
    call.onNext(PartsChunk.newBuilder().setData(ByteString.copyFrom(buffer.flip())).build());
    buffer.clear();
  }
}
