package org.seqshard.ingest.commit;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.common.Region;
import org.seqshard.common.Strand;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.regions.TrackStager;
import org.seqshard.index.store.FileStore;
import org.seqshard.ingest.transfer.Receipts;
import org.seqshard.wire.TrackRecord;
import org.seqshard.wire.Upload;

class RevisionTest {
  /** What release 0.2.0 gives the track below, whose attributes are not sorted. */
  private static final ByteString RELEASED_DIGEST =
      ByteString.fromHex("00b4a312b01b4d6e8b4b2b5fed5f635077cf438444fab799b89bd772fddecfcc34");

  @Test
  void trackThatAnEarlierReleaseStoredIsKnownByItsFile(@TempDir Path folder) {
    var bins = List.of(new Bin(9, 0, "chr1", 100, 0, 100, false));
    var attributes = ImmutableMap.of("Name", "n", "ID", "g");
    try (var stager = new TrackStager(bins, 100, FileStore.scratch(folder))) {
      stager.accept(new Region("chr1", 1, 5, Strand.PLUS, "n", null, null, attributes));
      TrackStager.Staged staged = stager.finish();
      Upload upload =
          Upload.newBuilder()
              .setFile(staged.file())
              .setDigest(staged.digest())
              .setDigestAsWritten(staged.digestAsWritten())
              .build();

      assertTrue(
          Revision.isSame(
              TrackRecord.newBuilder().setDigest(RELEASED_DIGEST).build(), Receipts.of(upload)));
    }
  }
}
