package org.seqshard.cluster.catalog.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.cluster.catalog.MemoryCatalog;
import org.seqshard.wire.Command;
import org.seqshard.wire.CommitVersion;
import org.seqshard.wire.LedgerImage;
import org.seqshard.wire.Receipt;
import org.seqshard.wire.Settings;

class LedgerTest {
  private final Ledger ledger =
      new Ledger(
          LedgerImage.newBuilder()
              .setCatalog(
                  new MemoryCatalog(Settings.getDefaultInstance(), List.of("a")).state().toImage())
              .build());

  private static Command commit(long id, long parent) {
    var commit = CommitVersion.newBuilder().setParentVersion(parent);
    return Command.newBuilder().setId(id).setCommitVersion(commit).build();
  }

  @Test
  void repeatedCommandGetsItsFirstReceiptEvenAfterASnapshot() {
    Receipt tooEarly = ledger.apply(commit(1, 1));
    Receipt done = ledger.apply(commit(2, 0));
    var restored = new Ledger(ledger.toImage());
    assertEquals("CONFLICT", tooEarly.getRefusalCode());
    assertEquals(tooEarly, restored.apply(commit(1, 1)));
    assertEquals(done, restored.apply(commit(2, 0)));
    assertEquals(1, restored.state().version());
  }

  @Test
  void damagedSnapshotIsNeverRead(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("snapshot");
    CheckedFile.write(file, ledger.toImage());
    assertEquals(ledger.toImage(), CheckedFile.read(file, LedgerImage.parser()));
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
    assertThrows(IOException.class, () -> CheckedFile.read(file, LedgerImage.parser()));
  }
}
