package org.seqshard.upkeep;

import com.google.common.io.ByteStreams;
import com.google.common.io.CountingInputStream;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.seqshard.cluster.catalog.SharedRecords;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.store.FileStore;
import org.seqshard.wire.BackupManifest;
import org.seqshard.wire.FileRef;

/**
 * Reads a backup in transit: a length-delimited BackupManifest, then whole files with nothing
 * between them, in the manifest's order.
 */
final class BackupStream {
  /** More than the catalog can hold, of which a manifest is a part. */
  private static final int LARGEST_MANIFEST_BYTES = 512 << 20;

  private static final int STEP_BYTES = 1 << 17;

  private BackupStream() {}

  static BackupManifest readManifest(InputStream in) throws IOException {
    try {
      int first = in.read();
      int length = first < 0 ? 0 : CodedInputStream.readRawVarint32(first, in);
      // A parser takes an end between two fields for the message's.
      var counted =
          new CountingInputStream(
              ByteStreams.limit(in, Math.clamp(length, 0, LARGEST_MANIFEST_BYTES)));
      var manifest = SharedRecords.parser(BackupManifest.getDefaultInstance()).parseFrom(counted);
      if (counted.getCount() == length && manifest.getVersion() > 0 && manifest.hasSettings()) {
        return manifest;
      }
      throw new InvalidProtocolBufferException("cut short, or without a version or settings");
    } catch (InvalidProtocolBufferException e) {
      throw new SeqshardException(ErrorCode.BAD_INPUT, "This is not a seqshard backup.", e);
    }
  }

  static void readFile(InputStream in, FileRef file, FileStore into) throws IOException {
    try (var pending = into.receive()) {
      byte[] buffer = new byte[STEP_BYTES];
      for (long left = file.getBytes(); left > 0; left -= STEP_BYTES) {
        int wanted = (int) Math.min(left, STEP_BYTES);
        if (in.readNBytes(buffer, 0, wanted) < wanted) {
          throw new SeqshardException(
              ErrorCode.BAD_INPUT, "The backup ends within file " + file.getName() + ".");
        }
        pending.write(ByteBuffer.wrap(buffer, 0, wanted));
      }
      if (!pending.publish().equals(file.getName())) {
        throw new SeqshardException(
            ErrorCode.BAD_INPUT, "File " + file.getName() + " of the backup is damaged.");
      }
    }
  }
}
