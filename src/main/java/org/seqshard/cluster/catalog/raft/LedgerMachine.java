package org.seqshard.cluster.catalog.raft;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.common.Disk;
import org.seqshard.wire.Command;
import org.seqshard.wire.LedgerImage;
import org.seqshard.wire.Receipt;

/**
 * The ledger as Ratis drives it. A group starts from a snapshot, so a member that starts empty is
 * always sent one before any entry.
 */
final class LedgerMachine extends BaseStateMachine {
  /** Not term 0, which Ratis takes for an empty log whose vote it ignores. */
  private static final TermIndex GROUP_START = TermIndex.valueOf(1, 1);

  private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
  private final Committed committed;
  private volatile @Nullable Ledger ledger;
  private volatile @Nullable Throwable logFailure;
  private volatile @Nullable Path logFolder;

  LedgerMachine(@Nullable LedgerImage start, Committed committed) {
    this.ledger = start == null ? null : new Ledger(start);
    this.committed = committed;
  }

  static Command command(LogEntryProto entry) {
    try {
      return Command.parseFrom(entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage raftStorage)
      throws IOException {
    super.initialize(server, group, raftStorage);
    storage.init(raftStorage);
    logFolder = raftStorage.getStorageDir().getCurrentDir().toPath();
    if (ledger != null) {
      setLastAppliedTermIndex(GROUP_START);
      takeSnapshot();
    }
    run();
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return storage;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    Ledger running = requireNonNull(ledger);
    Command command = command(entry);
    long before = running.state().index();
    Receipt receipt = running.apply(command);
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    if (running.state().index() > before) {
      committed.learn(command, running.state());
    }
    return CompletableFuture.completedFuture(
        Message.valueOf(ByteString.copyFrom(receipt.toByteArray())));
  }

  /** The state that a group starts from is committed only once the group has committed on it. */
  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    super.notifyTermIndexUpdated(term, index);
    Ledger running = ledger;
    if (running != null) {
      committed.learn(running.state());
    }
  }

  @Override
  public long takeSnapshot() throws IOException {
    TermIndex at = getLastAppliedTermIndex();
    File file = storage.getSnapshotFile(at.getTerm(), at.getIndex());
    CheckedFile.write(file.toPath(), requireNonNull(ledger).toImage());
    var info = new FileInfo(file.toPath(), MD5FileUtil.computeAndSaveMd5ForFile(file));
    storage.updateLatestSnapshot(new SingleFileSnapshotInfo(info, at));
    return at.getIndex();
  }

  @Override
  public void pause() {
    if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
      getLifeCycle().transition(LifeCycle.State.PAUSED);
    }
  }

  /** Ratis has put the leader's snapshot in place, without syncing it. */
  @Override
  public void reinitialize() throws IOException {
    SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
    Path path = snapshot.getFile().getPath();
    Disk.sync(path);
    Disk.sync(path.resolveSibling("."));
    Disk.sync(path.resolveSibling(".."));
    ledger = new Ledger(Ledger.read(path));
    setLastAppliedTermIndex(snapshot.getTermIndex());
    run();
  }

  private void run() {
    getLifeCycle().transition(LifeCycle.State.STARTING);
    getLifeCycle().transition(LifeCycle.State.RUNNING);
  }

  /**
   * Ratis waits for this before it counts an entry as written. It syncs the entry's segment, but
   * not the folder, without which a power loss can take a new segment away whole.
   */
  @Override
  public CompletableFuture<Void> flush(long logIndex) {
    try {
      Disk.sync(requireNonNull(logFolder));
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** After one failed write, as on a full disk, Ratis fails every later one but keeps its role. */
  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
    logFailure = cause;
  }

  Optional<CatalogState> state() {
    return Optional.ofNullable(ledger).map(Ledger::state);
  }

  Optional<Throwable> logFailure() {
    return Optional.ofNullable(logFailure);
  }
}
