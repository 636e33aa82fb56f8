package org.seqshard.cluster.catalog.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Collection;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.net.Timing;
import org.seqshard.wire.CatalogVoterGrpc;
import org.seqshard.wire.RaftCall;

/** Carries Ratis's messages on the node's own port, behind the same secret and TLS as all else. */
final class Transport implements RaftServerRpc, ServerFactory {
  private static final String PEERS = "seqshard.peers";
  private static final long SLOWEST_BYTES_PER_MILLI = 2_000;

  private final Peers peers;

  /** Ratis makes this from its name. */
  static final class Type implements RpcType {
    @Override
    public String name() {
      return Type.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      return new Transport(parameters.getNonNull(PEERS, Peers.class));
    }
  }

  private Transport(Peers peers) {
    this.peers = peers;
  }

  static Parameters install(RaftProperties properties, Peers peers) {
    RaftConfigKeys.Rpc.setType(properties, new Type());
    var parameters = new Parameters();
    parameters.put(PEERS, peers, Peers.class);
    return parameters;
  }

  /** The receiving end. */
  static ByteString deliver(RaftCall call, RaftServer server) throws IOException {
    return encode(
        switch (call.getRequestCase()) {
          case REQUEST_VOTE ->
              server.requestVote(RequestVoteRequestProto.parseFrom(view(call.getRequestVote())));
          case APPEND_ENTRIES ->
              append(AppendEntriesRequestProto.parseFrom(view(call.getAppendEntries())), server);
          case INSTALL_SNAPSHOT ->
              server.installSnapshot(
                  InstallSnapshotRequestProto.parseFrom(view(call.getInstallSnapshot())));
          case START_ELECTION ->
              server.startLeaderElection(
                  StartLeaderElectionRequestProto.parseFrom(view(call.getStartElection())));
          case REQUEST_NOT_SET -> throw new IOException("Unknown Raft call.");
        });
  }

  /**
   * Ratis 3.3 notes the members that new entries name, and forgets them again if those entries
   * replace a deposed leader's. At a second delivery there is nothing to replace. The first commits
   * nothing, or the second would be turned away.
   */
  private static AppendEntriesReplyProto append(
      AppendEntriesRequestProto request, RaftServer server) throws IOException {
    if (request.getEntriesList().stream().anyMatch(LogEntryProto::hasConfigurationEntry)) {
      var _ =
          server.appendEntries(
              request.toBuilder().setLeaderCommit(RaftLog.INVALID_LOG_INDEX).build());
    }
    return server.appendEntries(request);
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    var call = RaftCall.newBuilder().setRequestVote(encode(request));
    return RequestVoteReplyProto.parseFrom(send(request.getServerRequest(), call));
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    var call = RaftCall.newBuilder().setAppendEntries(encode(request));
    return AppendEntriesReplyProto.parseFrom(send(request.getServerRequest(), call));
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    var call = RaftCall.newBuilder().setInstallSnapshot(encode(request));
    return InstallSnapshotReplyProto.parseFrom(send(request.getServerRequest(), call));
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    var call = RaftCall.newBuilder().setStartElection(encode(request));
    return StartLeaderElectionReplyProto.parseFrom(send(request.getServerRequest(), call));
  }

  private ByteBuffer send(RaftRpcRequestProto envelope, RaftCall.Builder draft) throws IOException {
    if (peers.ownDisk().isStalled()) {
      // A leader commits nothing that it has not synced itself. Its silence brings an election.
      throw new IOException("This node's disk has stalled.");
    }
    String seat = envelope.getReplyId().toStringUtf8();
    RaftCall call = draft.setSeat(seat).build();
    long millis = Timing.CALL.toMillis() + call.getSerializedSize() / SLOWEST_BYTES_PER_MILLI;
    try {
      var stub = CatalogVoterGrpc.newBlockingStub(peers.channel(Seat.record(seat).getNode()));
      return view(stub.withDeadlineAfter(millis, MILLISECONDS).raft(call).getReply());
    } catch (StatusRuntimeException e) {
      throw new IOException(e);
    }
  }

  private static ByteString encode(MessageLite message) {
    return UnsafeByteOperations.unsafeWrap(message.toByteArray());
  }

  private static ByteBuffer view(ByteString bytes) {
    return bytes.asReadOnlyByteBuffer();
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new Type();
  }

  // A seat's id names its node, and the node owns the port and the connections.

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  }

  @Override
  public void addRaftPeers(Collection<RaftPeer> added) {}

  @Override
  public void handleException(RaftPeerId seat, Exception failure, boolean reconnect) {}

  @Override
  public void start() {}

  @Override
  public void close() {}
}
