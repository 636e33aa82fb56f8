package org.seqshard.cluster.replica;

import com.google.protobuf.UnsafeByteOperations;
import io.grpc.stub.StreamObserver;
import org.seqshard.cluster.net.Calls;
import org.seqshard.common.Foreground;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.wire.ChunkRequest;
import org.seqshard.wire.FetchReply;
import org.seqshard.wire.FetchRequest;
import org.seqshard.wire.FileChunk;
import org.seqshard.wire.FileTransferGrpc;

/** Serves this node's files to others, and fetches files when told to. */
public final class FileService extends FileTransferGrpc.FileTransferImplBase {
  /** A query can be behind the chunks in flight on the same connection, so they are small. */
  static final int CHUNK_BYTES = 256 << 10;

  private final FileCopy copy;
  private final FileStore store;

  public FileService(FileCopy copy, FileStore store) {
    this.copy = copy;
    this.store = store;
  }

  @Override
  public void readChunk(ChunkRequest request, StreamObserver<FileChunk> reply) {
    Calls.answer(reply, () -> chunk(request));
  }

  @Override
  public void fetch(FetchRequest request, StreamObserver<FetchReply> reply) {
    Calls.answer(
        reply,
        () -> {
          copy.fetchHere(request);
          return FetchReply.getDefaultInstance();
        });
  }

  private FileChunk chunk(ChunkRequest request) {
    StoredFile file = store.open(request.getFile());
    int bytes = (int) Math.min(CHUNK_BYTES, file.ref().getBytes() - request.getOffset());
    // A copy, so that a slow disk stalls this thread and not a network thread. The receiver would
    // notice damage too, but only this node can have the file replaced.
    byte[] data = file.copyOfWhole(request.getOffset(), bytes);
    if (!request.getUrgent()) {
      Foreground.giveWay(data.length);
    }
    return FileChunk.newBuilder().setData(UnsafeByteOperations.unsafeWrap(data)).build();
  }
}
