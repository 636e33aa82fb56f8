package org.seqshard.ingest.transfer;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.Upload;

/** The text by which clients name uploads. */
public final class Receipts {
  /** An error's details have to fit in a call's metadata. */
  private static final int MOST_LISTED = 2_000;

  private Receipts() {}

  public static String of(Upload upload) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(upload.toByteArray());
  }

  public static Upload parse(String receipt) {
    try {
      return Upload.parseFrom(Base64.getUrlDecoder().decode(receipt));
    } catch (IllegalArgumentException | InvalidProtocolBufferException e) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT, "An upload is named by the text that its receipt gave.", e);
    }
  }

  public static Upload parse(String receipt, FileKind kind) {
    Upload upload = parse(receipt);
    if (upload.getFile().getKind() != kind) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT,
          "Expected the receipt of a %s upload."
              .formatted(kind == FileKind.STAGED_GENOME ? "genome" : "track"));
    }
    return upload;
  }

  public static SeqshardException lost(Collection<Upload> uploads) {
    List<String> nodes = uploads.stream().map(Upload::getNode).distinct().toList();
    return new SeqshardException(
        ErrorCode.UPLOAD_LOST,
        "%d uploads to %s are gone or out of reach. Send them again."
            .formatted(uploads.size(), String.join(", ", nodes)),
        Map.of("uploads", uploads.stream().limit(MOST_LISTED).map(Receipts::of).toList()),
        null);
  }
}
