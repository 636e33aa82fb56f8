package org.seqshard.ingest.transfer;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.wire.Upload;

class UploadsTest {
  private Instant now = Instant.EPOCH;

  @Test
  void uploadExpiresUnlessACommitHoldsIt(@TempDir Path scratch) {
    var uploads = new Uploads("node", () -> now);
    var workspace = Workspace.within(scratch);
    Upload idle = uploads.add(Upload.newBuilder(), workspace);
    Upload held = uploads.add(Upload.newBuilder(), Workspace.within(scratch));

    now = now.plus(Uploads.KEPT_FOR);
    assertTrue(uploads.hold(held));
    now = now.plusSeconds(1);
    uploads.expire();

    assertTrue(uploads.hold(held));
    assertFalse(uploads.hold(idle));
    assertFalse(Files.exists(workspace.store().folder()));
  }
}
