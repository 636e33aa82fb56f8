package org.seqshard.ingest.transfer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.common.api.KeptTemplate;
import org.seqshard.index.store.BitRot;
import org.seqshard.index.store.FileOutput;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.TemplateRef;
import org.seqshard.wire.Upload;

class UploadsTest {
  private Instant now = Instant.EPOCH;

  private Uploads uploads(Path scratch) {
    return new Uploads(() -> now, new Templates(() -> now, scratch.resolve("templates")));
  }

  @Test
  void uploadExpiresUnlessACommitHoldsIt(@TempDir Path scratch) {
    var uploads = uploads(scratch);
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
    var uploads = uploads(scratch);
    var workspace = Workspace.within(scratch);
    uploads.templates().add(FileRef.newBuilder().setName("t").build(), workspace, 0);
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

  private static String addTemplate(Templates templates, long text, long purged) {
    var workspace = Workspace.within(templates.folder());
    try (FileOutput out = workspace.store().create(FileKind.TEMPLATE)) {
      out.writeLong(text);
      FileRef file = out.finish();
      templates.add(file, workspace, purged);
      return file.getName();
    }
  }

  @Test
  void templateThatACommitUsedOutlivesTheProcessUntilAPurge(@TempDir Path scratch) {
    Templates first = uploads(scratch).templates();
    String built = addTemplate(first, 7, 3);
    String unused = addTemplate(first, 8, 3);
    first.makeLast(built);

    Uploads restarted = uploads(scratch);
    restarted.followPurge(3);
    now = now.plus(Duration.ofDays(1));
    restarted.expire();

    assertEquals(7, restarted.templates().open(built).readLong(0));
    assertFalse(restarted.templates().hold(unused));
    assertEquals(List.of(), restarted.templates().lasting(4));
    restarted.followPurge(4);
    assertEquals(0, first.folder().toFile().list().length);
  }

  @Test
  void templateWithADamagedNoteDoesNotOutliveAPurge(@TempDir Path scratch) throws IOException {
    Templates first = uploads(scratch).templates();
    first.makeLast(addTemplate(first, 7, 3));
    BitRot.flip(first.folder().toFile().listFiles()[0].toPath().resolve("purged"), 20);

    uploads(scratch).followPurge(4);

    assertEquals(0, first.folder().toFile().list().length);
  }

  @Test
  void templatesThatLastAreBoundedOnceIdle(@TempDir Path scratch) {
    Templates templates = uploads(scratch).templates();
    for (int i = 0; i < 3; i++) {
      now = now.plusSeconds(1);
      FileRef file = Templates.fileOf("t" + i, Templates.MOST_LASTING_BYTES / 2);
      templates.add(file, Workspace.within(templates.folder()), 0);
      templates.makeLast(file.getName());
    }
    templates.expire();
    assertEquals(3, templates.lasting(0).size());

    now = now.plus(Templates.KEPT_FOR);
    templates.expire();
    assertEquals(
        List.of("t1", "t2"),
        templates.lasting(0).stream().map(KeptTemplate::template).sorted().toList());

    now = now.plus(Templates.LASTS_FOR);
    templates.expire();
    assertEquals(List.of(), templates.lasting(0));
  }
}
