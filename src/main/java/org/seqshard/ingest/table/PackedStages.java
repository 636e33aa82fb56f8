package org.seqshard.ingest.table;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.seqshard.wire.Stage;

/** A stage names every upload or staged file and goes to every node, so it travels compressed. */
public final class PackedStages {
  private PackedStages() {}

  static ByteString pack(Stage stage) {
    ByteString.Output packed = ByteString.newOutput();
    try (var out = new GZIPOutputStream(packed)) {
      stage.writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteString();
  }

  public static Stage unpack(ByteString packed) {
    try (var in = new GZIPInputStream(packed.newInput())) {
      return Stage.parseFrom(in);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
