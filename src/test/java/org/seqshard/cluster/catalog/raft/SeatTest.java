package org.seqshard.cluster.catalog.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.cluster.catalog.MemoryCatalog;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.net.Security;
import org.seqshard.common.Patience;
import org.seqshard.ingest.LoadCluster;
import org.seqshard.wire.LedgerImage;
import org.seqshard.wire.NewGroup;
import org.seqshard.wire.RaftCall;
import org.seqshard.wire.SeatRecord;

/** The test plays the leaders of a real seat, which can call nobody. */
class SeatTest {
  private static final long GENERATION = 7;

  private final SeatRecord self = Seat.draw("self:1");
  private final SeatRecord deposed = Seat.draw("deposed:1");
  private final SeatRecord leader = Seat.draw("leader:1");

  @Test
  void entriesThatReplaceADeposedLeadersStillSayWhoTheMembersAre(@TempDir Path folder)
      throws IOException {
    List<SeatRecord> first = List.of(self, deposed, leader);
    List<SeatRecord> later = List.of(self, Seat.draw("deposed:1"), leader);
    var state = new MemoryCatalog(LoadCluster.SETTINGS, List.of("a")).at("a").current();
    var group =
        NewGroup.newBuilder()
            .setGeneration(GENERATION)
            .addAllSeats(first)
            .setLedger(LedgerImage.newBuilder().setCatalog(state.toImage()))
            .build();
    Committed ignored = Reflection.newProxy(Committed.class, (_, _, _) -> null);

    try (Peers peers = cutOff();
        var seat =
            new Seat(self, group, new SeatFolders(folder.resolve("seats")), peers, ignored)) {
      append(seat, deposed, 1, List.of(members(2, 2, first)));
      append(seat, leader, 3, List.of(members(3, 2, first), members(3, 3, later)));

      assertEquals(Set.copyOf(later), Set.copyOf(seat.members()));
      assertTrue(Patience.await(Duration.ofSeconds(60), seat::isAdmitted));
    }
  }

  private static Peers cutOff() {
    return new Peers(new Security("unused".repeat(6))) {
      @Override
      public Channel channel(String node) {
        throw Status.UNAVAILABLE.asRuntimeException();
      }
    };
  }

  private static LogEntryProto members(long term, long index, List<SeatRecord> seats) {
    var entry = LogEntryProto.newBuilder().setTerm(term).setIndex(index);
    seats.forEach(
        seat ->
            entry.getConfigurationEntryBuilder().addPeersBuilder().setId(id(seat).toByteString()));
    return entry.build();
  }

  private static RaftPeerId id(SeatRecord seat) {
    return RaftPeerId.valueOf(seat.getId());
  }

  /** The entries follow the group's first snapshot. */
  private void append(Seat seat, SeatRecord from, long committed, List<LogEntryProto> entries)
      throws IOException {
    var request =
        AppendEntriesRequestProto.newBuilder()
            .setLeaderTerm(entries.getLast().getTerm())
            .setLeaderCommit(committed)
            .addAllEntries(entries);
    request.getPreviousLogBuilder().setTerm(1).setIndex(1);
    request
        .getServerRequestBuilder()
        .setRequestorId(id(from).toByteString())
        .setReplyId(id(self).toByteString())
        .setRaftGroupId(
            ProtoUtils.toRaftGroupIdProtoBuilder(RaftGroupId.valueOf(new UUID(GENERATION, 0))));
    var call =
        RaftCall.newBuilder()
            .setSeat(self.getId())
            .setAppendEntries(ByteString.copyFrom(request.build().toByteArray()));

    byte[] reply = seat.deliver(call.build()).getReply().toByteArray();

    assertEquals(
        AppendEntriesReplyProto.AppendResult.SUCCESS,
        AppendEntriesReplyProto.parseFrom(reply).getResult());
  }
}
