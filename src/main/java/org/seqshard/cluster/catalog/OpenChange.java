package org.seqshard.cluster.catalog;

import static org.seqshard.common.api.Outcome.VOID;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.ChangeOutcome;
import org.seqshard.wire.ChangeTicket;
import org.seqshard.wire.Command;
import org.seqshard.wire.ConfirmChange;
import org.seqshard.wire.SampleEffect;

/**
 * This node's try at an admin's change, of whatever kind. All tries share a ticket, by which the
 * catalog makes the change at most once, and not after a later one. Thread-safe.
 */
public final class OpenChange {
  private static final Duration RENEW_EVERY = Duration.ofSeconds(1);
  private static final int MOST_TRIES = 10;

  private final Catalog catalog;

  /** Whether other tries may have the same id. */
  private final boolean shared;

  private ChangeTicket ticket;
  private volatile boolean inDoubt;

  /** No try with this ticket can make the change any more. One with a new ticket may. */
  public static final class Late extends SeqshardException {
    private static final long serialVersionUID = 1;

    public Late(String message) {
      super(ErrorCode.UNAVAILABLE, message);
    }
  }

  private OpenChange(Catalog catalog, ChangeTicket ticket, boolean shared) {
    this.catalog = catalog;
    this.ticket = ticket;
    this.shared = shared;
  }

  /** A change whose client gave no id, and perhaps not the index that it saw either. */
  public static OpenChange unnamed(Catalog catalog, Optional<Long> sinceIndex) {
    long now = catalog.current().index();
    return new OpenChange(
        catalog, ticket(Ids.draw(), now, Math.min(now, sinceIndex.orElse(now))), false);
  }

  /** For a client that says nothing of what it saw: a late try is followed by one that is not. */
  public static <T> T untilInTime(Catalog catalog, Function<OpenChange, T> change) {
    for (int tried = 1; ; tried++) {
      try {
        return change.apply(unnamed(catalog, Optional.empty()));
      } catch (Late e) {
        if (tried == MOST_TRIES) {
          throw e;
        }
      }
    }
  }

  /** The client saw this index before its first try. */
  public static OpenChange named(Catalog catalog, long id, long sinceIndex) {
    long since = Math.min(catalog.current().index(), sinceIndex);
    return handedOver(catalog, ticket(id, since, since));
  }

  public static OpenChange handedOver(Catalog catalog, ChangeTicket ticket) {
    return new OpenChange(catalog, ticket, true);
  }

  private static ChangeTicket ticket(long id, long openIndex, long sinceIndex) {
    return ChangeTicket.newBuilder()
        .setId(id)
        .setOpenIndex(openIndex)
        .setSinceIndex(sinceIndex)
        .build();
  }

  public synchronized ChangeTicket ticket() {
    return ticket;
  }

  /** Names its samples. Call it before {@link #make}. */
  public synchronized void concern(Set<String> names) {
    var hashes = names.stream().map(SampleMarks::hash).distinct().toList();
    ticket = ticket.toBuilder().clearNames().clearEffects().addAllNames(hashes).build();
  }

  /** Says what it does to each of them in this state. Throws if that would undo a later change. */
  public synchronized void intend(Map<String, SampleEffect> effects, CatalogState state) {
    var told = ticket.toBuilder().clearNames().clearEffects().setEffectsVersion(state.version());
    effects.forEach((name, effect) -> told.addNames(SampleMarks.hash(name)).addEffects(effect));
    ticket = told.build();
    if (SampleMarks.isLate(state.head(), ticket) || restsOnAlteredSamples(effects, state)) {
      throw new Late(LateChanges.SAMPLES_REFUSAL);
    }
  }

  /** From now on it alters nothing once any of its samples was altered after this version. */
  public synchronized void dependOn(long version) {
    ticket = ticket.toBuilder().setSeenVersion(version).build();
  }

  private boolean restsOnAlteredSamples(Map<String, SampleEffect> effects, CatalogState state) {
    Set<String> left = Maps.filterValues(effects, effect -> !SampleMarks.alters(effect)).keySet();
    return ticket.hasSeenVersion()
        && left.size() < effects.size()
        && SampleMarks.lastVersion(state, Set.copyOf(left)) > ticket.getSeenVersion();
  }

  /** Notes that another node was given the change, and may make it whatever happens here. */
  public void doubt() {
    inDoubt = true;
  }

  /**
   * Runs the attempt, unless another try has made the change. Any failure but OUTCOME_UNKNOWN means
   * that this try has changed nothing and never will, and one marked as void that no try will.
   *
   * @param made gives the result if the attempt finds the change made
   */
  public <T> T make(Supplier<T> attempt, Function<ChangeOutcome, T> made) {
    Thread renewer = Thread.startVirtualThread(this::keepRenewing);
    try {
      requireOpen(catalog.current());
      return attempt.get();
    } catch (RuntimeException e) {
      return made.apply(settle(e));
    } finally {
      renewer.interrupt();
    }
  }

  /** Throws {@link Late} if the change has an outcome, or may have. */
  public void requireOpen(CatalogState state) {
    if (!Outcomes.isOpen(state.head(), ticket())) {
      throw new Late("This change was not made, and its id is used up. Send it with a new one.");
    }
  }

  /** Gives a command the ticket, so that it makes this change. */
  public Command.Builder stamp(Command.Builder command) {
    ChangeTicket own = ticket();
    return command.addTickets(own).setSinceIndex(own.getSinceIndex());
  }

  /** Makes the change by this one command. */
  public ChangeOutcome submit(Command.Builder command) {
    Outcome outcome = catalog.submit(stamp(command));
    if (outcome instanceof Outcome.Refused(_, var reason) && reason.equals(LateChanges.REFUSAL)) {
      throw new Late(reason);
    }
    var _ = outcome.orThrow();
    return outcome().orElseThrow();
  }

  /** For a change that finds nothing to do in the state, since this version has done it. */
  public ChangeOutcome confirm(CatalogState state, long version) {
    var confirm = ConfirmChange.newBuilder().setParentVersion(state.version()).setVersion(version);
    return submit(Command.newBuilder().setConfirmChange(confirm));
  }

  /** Whether this node knows the change to be made. */
  public boolean isMade() {
    return outcome().filter(outcome -> !outcome.getVoided()).isPresent();
  }

  public Optional<ChangeOutcome> outcome() {
    return Outcomes.of(catalog.current().head(), ticket());
  }

  /**
   * A failure that may pass does not void a shared id, since another try may be far into its build.
   * The command that voids also waits, for a change that was made, until queries would see it.
   */
  private ChangeOutcome settle(RuntimeException thrown) {
    SeqshardException failure =
        thrown instanceof SeqshardException own
            ? own
            : new SeqshardException(ErrorCode.INTERNAL, thrown.toString(), thrown);
    boolean refused =
        failure instanceof Late
            || (failure.code().httpStatus() < 500 && failure.code() != ErrorCode.OVERLOADED);
    if (outcome().isEmpty()
        && (failure.code() == ErrorCode.OUTCOME_UNKNOWN || !(inDoubt || (shared && refused)))) {
      throw thrown;
    }
    try {
      var _ =
          catalog
              .submit(
                  Command.newBuilder()
                      .setSettleChange(ticket().toBuilder().clearNames().clearEffects()))
              .orThrow();
    } catch (SeqshardException e) {
      throw new SeqshardException(
          ErrorCode.OUTCOME_UNKNOWN,
          "The change may or may not have been made; repeat it to settle that. " + e.getMessage(),
          failure);
    }
    return outcome().filter(outcome -> !outcome.getVoided()).orElseThrow(() -> voided(failure));
  }

  private static SeqshardException voided(SeqshardException failure) {
    Map<String, Object> details = new HashMap<>(failure.details());
    details.put(VOID, true);
    return failure.code() == ErrorCode.OUTCOME_UNKNOWN
        ? new SeqshardException(
            ErrorCode.UNAVAILABLE, "The change was not made. Send it again.", details, failure)
        : new SeqshardException(failure.code(), failure.getMessage(), details, failure);
  }

  private void keepRenewing() {
    try {
      while (true) {
        Thread.sleep(RENEW_EVERY);
        renew(catalog.current());
      }
    } catch (InterruptedException _) {
      // The try is over.
    }
  }

  /** Vouches for the ticket up to this state, so that a build outlasts what the catalog keeps. */
  synchronized void renew(CatalogState state) {
    var renewed = ticket.toBuilder();
    if (Outcomes.isOpen(state.head(), ticket)) {
      renewed.setOpenIndex(Math.max(ticket.getOpenIndex(), state.index()));
    }
    // Whatever its effects are now: another change may yet give it others.
    ChangeTicket atWorst = ticket.toBuilder().clearEffects().build();
    if (ticket.getNamesCount() > 0 && !SampleMarks.isLate(state.head(), atWorst)) {
      renewed.setSinceIndex(Math.max(ticket.getSinceIndex(), state.index()));
    }
    ticket = renewed.build();
  }
}
