package org.seqshard.cluster.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.collect.Sets;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.seqshard.common.api.ChangeRules;
import org.seqshard.wire.BackupManifest;
import org.seqshard.wire.CatalogImage;
import org.seqshard.wire.Command;
import org.seqshard.wire.CommitVersion;
import org.seqshard.wire.LedgerImage;
import org.seqshard.wire.Receipt;
import org.seqshard.wire.SampleRecord;
import org.seqshard.wire.Settings;

class SharedRecordsTest {
  /** They have three different texts between them. */
  private final List<SampleRecord> cohort =
      IntStream.range(0, 10)
          .mapToObj(
              id ->
                  SampleRecord.newBuilder()
                      .setId(id)
                      .setName("shared " + id)
                      .putAttributes("site", "site " + id % 2)
                      .build())
          .toList();

  private final CatalogState empty =
      new MemoryCatalog(Settings.newBuilder().setMinCopies(1).build(), List.of("a"))
          .at("a")
          .current();

  private static int copiesOfTexts(List<SampleRecord> records) {
    Set<String> copies = Sets.newIdentityHashSet();
    records.stream().flatMap(ChangeRules::description).forEach(copies::add);
    return copies.size();
  }

  @Test
  void committedRecordsHoldEachTextOnce() throws IOException {
    var load =
        Command.newBuilder().setCommitVersion(CommitVersion.newBuilder().addAllStarted(cohort));

    CatalogState state = empty.apply(Command.parseFrom(load.build().toByteArray()));

    assertEquals(3, copiesOfTexts(state.samples()));
  }

  @Test
  void snapshotIsReadWholeAndHoldsEachTextOnce() throws IOException {
    CatalogImage catalog = empty.toImage().toBuilder().addAllSamples(cohort).build();
    var image =
        LedgerImage.newBuilder()
            .setCatalog(catalog)
            .addReceipts(Receipt.newBuilder().setCommand(2))
            .addReceipts(Receipt.newBuilder().setCommand(1))
            .build();

    var read = SharedRecords.parser(image).parseFrom(image.toByteString().newInput());

    assertEquals(image, read);
    assertEquals(3, copiesOfTexts(read.getCatalog().getSamplesList()));
  }

  @Test
  void manifestThatEndsWithinARecordIsRefused() {
    var manifest = BackupManifest.newBuilder().setVersion(1).addAllSamples(cohort).build();
    var cut = manifest.toByteString().substring(0, manifest.getSerializedSize() - 3);

    assertThrows(
        InvalidProtocolBufferException.class,
        () -> SharedRecords.parser(manifest).parseFrom(cut.newInput()));
  }
}
