package org.seqshard.cluster.catalog.node;

import java.util.function.Consumer;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.cluster.catalog.images.ImageShelf;
import org.seqshard.cluster.catalog.lease.StateHolds;
import org.seqshard.common.SeqshardException;
import org.seqshard.simulation.Machine;
import org.seqshard.wire.Command;

/**
 * One node's leases, relays and fetches of changes. Raft is left out: voters are told what it
 * commits.
 */
public final class SimulatedCatalog {
  private final Machine machine;
  private final History history = new History();
  private final Watch watch;

  /** As just after the join that made this state. */
  public SimulatedCatalog(Machine machine, CatalogState state) {
    this.machine = machine;
    history.learn(state);
    var follower = new Follower(machine.name(), history, machine, Runnable::run);
    watch = new Watch(state.holder(machine.name()), history, follower, machine);
    var service =
        new NewsService(
            history, follower, watch, machine, new ImageShelf(machine.name()), Runnable::run);
    machine.serve(service);
    service.startForecasts();
    history.onChange(watch.holds()::learn);
    history.onChange(watch::noteNewRuns);
    watch.keepLeases();
    machine.after(machine.random().nextLong(Intervals.of(state).renewalNanos()), watch::beat);
  }

  public void committed(Command command, CatalogState after) {
    history.learn(command, after);
  }

  public boolean isUp(String node) {
    return watch.hearing().isUp(node, history.current());
  }

  public boolean isReady() {
    return watch.holds().isReady();
  }

  public void hold(Consumer<StateHold> then, Consumer<SeqshardException> failed) {
    poll(watch.holds().new Wait(0, Intervals.of(history.current()).patienceNanos()), then, failed);
  }

  private void poll(
      StateHolds.Wait wait, Consumer<StateHold> then, Consumer<SeqshardException> failed) {
    StateHold hold;
    try {
      hold = wait.poll();
    } catch (SeqshardException e) {
      failed.accept(e);
      return;
    }
    if (hold == null) {
      machine.after(wait.pauseNanos() + 1, () -> poll(wait, then, failed));
    } else {
      then.accept(hold);
    }
  }
}
