package org.seqshard.cluster.catalog.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;
import org.seqshard.cluster.catalog.Rules;
import org.seqshard.wire.CatalogImage;
import org.seqshard.wire.Command;
import org.seqshard.wire.LedgerImage;
import org.seqshard.wire.Range;

/** A stored command means what it meant to the release that stored it. See {@link DrawnLog}. */
@ParameterizedClass
@CsvSource({"1, 20", "2, 21"})
class ReleasedRulesTest {
  private final List<History> histories = new ArrayList<>();
  private final int kindsOfCommand;

  private record History(LedgerImage first, List<Command> commands, List<CatalogImage> after) {}

  ReleasedRulesTest(int format, int kindsOfCommand) throws IOException {
    this.kindsOfCommand = kindsOfCommand;
    Path file = Path.of("src/test/stored-logs/format-" + format + ".gz");
    try (var in = new GZIPInputStream(Files.newInputStream(file))) {
      while (histories.size() < DrawnLog.CLUSTERS) {
        var first = LedgerImage.newBuilder().setCatalog(CatalogImage.parseDelimitedFrom(in));
        var history = new History(first.build(), new ArrayList<>(), new ArrayList<>());
        while (history.commands().size() < DrawnLog.COMMANDS) {
          history.commands().add(Command.parseDelimitedFrom(in));
          history.after().add(CatalogImage.parseDelimitedFrom(in));
        }
        histories.add(history);
      }
    }
  }

  @Test
  void everyCommandLeadsToTheStateThatItsReleaseReached() {
    Set<Command.ChangeCase> made = new HashSet<>();
    for (History history : histories) {
      var ledger = new Ledger(history.first(), Rules.of(history.first().getCatalog()));
      for (int i = 0; i < history.commands().size(); i++) {
        Command command = history.commands().get(i);
        if (ledger.apply(command).getRefusal().isEmpty()) {
          made.add(command.getChangeCase());
        }
        assertEquals(
            plain(history.after().get(i)), plain(ledger.state().toImage()), command::toString);
      }
    }
    assertEquals(kindsOfCommand, made.size(), made.toString());
  }

  @Test
  void startReplaysASeatsLogToThatState(@TempDir Path folder) throws IOException {
    for (History history : histories) {
      Path seats = Files.createTempDirectory(folder, "seats");
      writeSeat(Files.createDirectory(seats.resolve("1-1")), history);

      assertEquals(
          plain(history.after().getLast()),
          plain(new SeatFolders(seats).best().getLedger().getCatalog()));
    }
  }

  private static void writeSeat(Path seat, History history) throws IOException {
    CheckedFile.write(seat.resolve("snapshot.1_1"), history.first());
    try (var log =
        new SegmentedRaftLogOutputStream(
            seat.resolve("log_inprogress_2").toFile(),
            false,
            Seat.SEGMENT_BYTES,
            Seat.SEGMENT_BYTES,
            ByteBuffer.allocate(Seat.SEGMENT_BYTES))) {
      long index = 2;
      for (Command command : history.commands()) {
        var data = ByteString.copyFrom(command.toByteArray());
        log.write(
            LogEntryProto.newBuilder()
                .setTerm(1)
                .setIndex(index++)
                .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder().setLogData(data))
                .build());
      }
    }
  }

  /** Without its format, and with an empty section for none. */
  private static CatalogImage plain(CatalogImage image) {
    var plain = image.toBuilder().clearFormat();
    plain.getRangesBuilderList().forEach(Range.Builder::getSectionBuilder);
    return plain.build();
  }
}
