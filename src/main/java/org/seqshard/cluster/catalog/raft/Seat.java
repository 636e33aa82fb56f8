package org.seqshard.cluster.catalog.raft;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.net.Peers;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.Command;
import org.seqshard.wire.NewGroup;
import org.seqshard.wire.RaftCall;
import org.seqshard.wire.RaftReply;
import org.seqshard.wire.Receipt;
import org.seqshard.wire.SeatRecord;

/** A running Ratis server, under an id and in a folder that were never used before. */
public final class Seat implements AutoCloseable {
  /** Checked by the sender, since a larger entry would depose the leader. */
  public static final int MAX_COMMAND_BYTES = 32 << 20;

  /** The log is deleted a segment at a time, and a segment ends once it is this long. */
  public static final int SEGMENT_BYTES = 1 << 20;

  /** With less on its disk, a node declines a seat in a running group, and another is asked. */
  public static final long LEAST_FREE_BYTES = 16 << 20;

  private static final int SNAPSHOT_MILLIS = 10_000;

  private final SeatRecord self;
  private final long generation;
  private final LedgerMachine machine;
  private final RaftGroupId groupId;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final ClientId client = ClientId.randomId();
  private volatile long ledUntilNanos = System.nanoTime();

  /** A group without seats and ledger makes an empty seat, which waits for a leader. */
  public Seat(
      SeatRecord self, NewGroup group, SeatFolders folders, Peers peers, Committed committed)
      throws IOException {
    this.self = self;
    this.generation = group.getGeneration();
    this.machine = new LedgerMachine(group.hasLedger() ? group.getLedger() : null, committed);
    this.groupId = RaftGroupId.valueOf(new UUID(generation, 0));
    Path folder = folders.create(generation);
    var properties = RatisSettings.of(folder, group.hasLedger() ? 0 : LEAST_FREE_BYTES);
    this.server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(self.getId()))
            .setGroup(RaftGroup.valueOf(groupId, peers(group.getSeatsList())))
            .setOption(RaftStorage.StartupOption.FORMAT)
            .setStateMachine(machine)
            .setParameters(Transport.install(properties, peers))
            .setProperties(properties)
            .build();
    try {
      server.start();
      this.division = server.getDivision(groupId);
      SeatFolders.sync(folder);
    } catch (IOException | RuntimeException e) {
      server.close();
      throw new IOException("No catalog log can be kept in " + folder + ": " + e.getMessage(), e);
    }
  }

  /** The id names the node, without colons, since Ratis puts it in a JMX name. */
  public static SeatRecord draw(String node) {
    return record(UUID.randomUUID() + "@" + node.replace(':', '+'));
  }

  static SeatRecord record(String id) {
    String node = id.substring(id.indexOf('@') + 1).replace('+', ':');
    return SeatRecord.newBuilder().setId(id).setNode(node).build();
  }

  private static List<RaftPeer> peers(List<SeatRecord> seats) {
    return seats.stream().map(seat -> RaftPeer.newBuilder().setId(seat.getId()).build()).toList();
  }

  public SeatRecord self() {
    return self;
  }

  public long generation() {
    return generation;
  }

  public boolean isAlive() {
    return division.getInfo().isAlive() && logFailure().isEmpty();
  }

  public Optional<Throwable> logFailure() {
    return machine.logFailure();
  }

  /** Empty until a seat that began empty has been sent a snapshot. */
  public Optional<CatalogState> state() {
    return machine.state();
  }

  public boolean leads() {
    return division.getInfo().isLeaderReady();
  }

  /** Whether it leads, or has lately heard from a leader. */
  public boolean isLed() {
    return division.getInfo().isLeader() || ledUntilNanos - System.nanoTime() > 0;
  }

  public List<SeatRecord> members() {
    return division.getRaftConf().getCurrentPeers().stream()
        .map(peer -> record(peer.getId().toString()))
        .toList();
  }

  /** Whether it has applied the entry that made it a member, and so all that came before. */
  public boolean isAdmitted() {
    var configuration = division.getRaftConf();
    return members().contains(self)
        && configuration.getPreviousPeers().isEmpty()
        && configuration.getLogEntryIndex() > 0
        && division.getInfo().getLastAppliedIndex() >= configuration.getLogEntryIndex();
  }

  /** Blocks. A call meant for an earlier seat of this node must never count as answered. */
  public RaftReply deliver(RaftCall call) {
    if (!call.getSeat().equals(self.getId())) {
      throw new SeqshardException(ErrorCode.UNAVAILABLE, "That seat has ended.");
    }
    if (call.hasAppendEntries() || call.hasInstallSnapshot()) {
      ledUntilNanos = System.nanoTime() + RatisSettings.LONGEST_ELECTION_TIMEOUT.toNanos();
    }
    try {
      return RaftReply.newBuilder().setReply(Transport.deliver(call, server)).build();
    } catch (IOException e) {
      throw unavailable(e);
    }
  }

  public CompletableFuture<Receipt> submit(Command command) {
    if (command.getChangeCase() == Command.ChangeCase.CHANGE_NOT_SET) {
      String reason = self.getNode() + " does not know the command. Upgrade it.";
      return CompletableFuture.failedFuture(new SeqshardException(ErrorCode.UNAVAILABLE, reason));
    }
    var request =
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setServerId(server.getId())
            .setGroupId(groupId)
            // Ratis then answers a repeat from the first try, without a second entry.
            .setCallId(command.getId() >>> 1)
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(command.toByteArray())))
            .build();
    return ask(() -> server.submitClientRequestAsync(request)).thenApply(Seat::receipt);
  }

  /** New members catch up first. Refused while another change is under way. */
  public CompletableFuture<?> changeMembers(List<SeatRecord> seats) {
    var request =
        new SetConfigurationRequest(
            client, server.getId(), groupId, CallId.getAndIncrement(), peers(seats));
    return ask(() -> server.setConfigurationAsync(request));
  }

  /** How far a leader's log is on its own disk, and on those of the other members, by seat id. */
  public record Synced(long own, Map<String, Long> byFollower) {
    public Optional<String> furthest() {
      return byFollower.entrySet().stream()
          .max(Map.Entry.comparingByValue())
          .map(Map.Entry::getKey);
    }
  }

  public Synced synced() {
    // Both are in the order of Ratis's appenders. The second is null unless the seat leads.
    var ids = division.getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList();
    long[] indexes = requireNonNullElse(division.getInfo().getFollowerMatchIndices(), new long[0]);
    Map<String, Long> followers = new HashMap<>();
    for (int i = 0; i < Math.min(ids.size(), indexes.length); i++) {
      followers.put(ids.get(i).getId().getId().toStringUtf8(), indexes[i]);
    }
    return new Synced(division.getRaftLog().getFlushIndex(), followers);
  }

  /** Asks the seat with this id to stand for election at once. */
  public CompletableFuture<?> handOver(String seat) {
    return transfer(RaftPeerId.valueOf(seat));
  }

  /** Unlike a hand-over, this is not refused during a change of members. */
  public CompletableFuture<?> stepDown() {
    return transfer(null);
  }

  private CompletableFuture<?> transfer(@Nullable RaftPeerId successor) {
    var request =
        new TransferLeadershipRequest(
            client,
            server.getId(),
            groupId,
            CallId.getAndIncrement(),
            successor,
            RatisSettings.LONGEST_ELECTION_TIMEOUT.toMillis());
    return ask(() -> server.transferLeadershipAsync(request));
  }

  /** Takes a snapshot, which replaces the last one and every segment that has ended. */
  public CompletableFuture<?> snapshot() {
    var request =
        SnapshotManagementRequest.newCreate(
            client, server.getId(), groupId, CallId.getAndIncrement(), SNAPSHOT_MILLIS, 1);
    return ask(() -> CompletableFuture.completedFuture(server.snapshotManagement(request)));
  }

  private interface Request {
    CompletableFuture<RaftClientReply> send() throws IOException;
  }

  private CompletableFuture<RaftClientReply> ask(Request request) {
    try {
      return request
          .send()
          .handle(
              (reply, failure) -> {
                if (failure != null || !reply.isSuccess()) {
                  throw unavailable(failure != null ? failure : reply.getException());
                }
                return reply;
              });
    } catch (IOException e) {
      return CompletableFuture.failedFuture(unavailable(e));
    }
  }

  private SeqshardException unavailable(Throwable cause) {
    return new SeqshardException(ErrorCode.UNAVAILABLE, self.getNode() + ": " + cause, cause);
  }

  private static Receipt receipt(RaftClientReply reply) {
    try {
      return Receipt.parseFrom(reply.getMessage().getContent().asReadOnlyByteBuffer());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Once this returns, the seat acknowledges nothing more. */
  @Override
  public void close() {
    try {
      division.close();
      server.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
