package org.seqshard.upkeep;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.BackupManifest;

class BackupStreamTest {
  @Test
  void manifestIsReadToItsEndAndRefusedIfCutAtAnyByte() throws IOException {
    var draft = BackupManifest.newBuilder().setVersion(3).setNextSampleId(2);
    draft.getSettingsBuilder().setMinCopies(2);
    draft.addRangesBuilder().setId(1);
    draft.addSamplesBuilder().setName("S").putAttributes("site", "x".repeat(200));
    var out = new ByteArrayOutputStream();
    draft.build().writeDelimitedTo(out);
    int length = out.size();
    out.write(42);

    var whole = new ByteArrayInputStream(out.toByteArray());
    assertEquals(draft.build(), BackupStream.readManifest(whole));
    assertEquals(42, whole.read());
    for (int kept = 0; kept < length; kept++) {
      var cut = new ByteArrayInputStream(out.toByteArray(), 0, kept);
      var refusal =
          assertThrows(SeqshardException.class, () -> BackupStream.readManifest(cut), "" + kept);
      assertEquals(ErrorCode.BAD_INPUT, refusal.code());
    }
  }
}
