package org.seqshard.ingest.transfer;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.TemplateRef;
import org.seqshard.wire.Upload;

class UploadsTest {
  private Instant now = Instant.EPOCH;

  @Test
  void uploadExpiresUnlessACommitHoldsIt(@TempDir Path scratch) {
    var uploads = new Uploads(() -> now);
    var workspace = Workspace.within(scratch);
    Upload idle = Upload.newBuilder().setId(1).build();
    Upload held = Upload.newBuilder().setId(2).build();
    uploads.add(idle, workspace);
    uploads.add(held, Workspace.within(scratch));

    now = now.plus(Uploads.KEPT_FOR);
    assertTrue(uploads.hold(held));
    now = now.plusSeconds(1);
    uploads.expire();

    assertTrue(uploads.hold(held));
    assertFalse(uploads.hold(idle));
    assertFalse(Files.exists(workspace.store().folder()));
  }

  @Test
  void templateStaysForAsLongAsAnUploadNeedsIt(@TempDir Path scratch) {
    var uploads = new Uploads(() -> now);
    var workspace = Workspace.within(scratch);
    uploads.templates().add(FileRef.newBuilder().setName("t").build(), workspace);
    Upload user = Upload.newBuilder().setTemplate(TemplateRef.newBuilder().setName("t")).build();
    uploads.add(user, Workspace.within(scratch));

    now = now.plus(Templates.KEPT_FOR.multipliedBy(2));
    uploads.expire();
    assertTrue(uploads.hold(user));
    uploads.discard(user);
    now = now.plus(Templates.KEPT_FOR).plusSeconds(1);
    uploads.expire();

    assertFalse(Files.exists(workspace.store().folder()));
  }
}
