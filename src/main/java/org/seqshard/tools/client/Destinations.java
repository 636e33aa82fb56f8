package org.seqshard.tools.client;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

/**
 * Chooses the node for each sample: the one least busy with this sender's, avoiding those that
 * failed lately. A coded genome needs a node that has its template, and more nodes get that only
 * while all that have it are busy. Each that has it feeds one other at a time. Thread-safe.
 */
final class Destinations {
  private static final Duration AVOIDED_FOR = Duration.ofSeconds(30);

  /** Over the sender's link. Nodes that serve queries take a sixth of it each. */
  private static final int FIRST_SENT_AT_ONCE = 4;

  /** The same once deltas need that link too. */
  private static final int LATER_SENT_AT_ONCE = 2;

  /** While many more nodes are getting the template, further genomes wait for those. */
  private static final int EARLY_GENOMES_A_NODE = 2;

  private final List<Destination> all = new ArrayList<>();
  private final int mostHolders;
  private int sending;

  private static final class Destination {
    final URI node;
    final Set<SenderTemplate> held = new HashSet<>();
    final Set<SenderTemplate> arriving = new HashSet<>();
    @Nullable Destination partner;
    boolean feeding;

    /** It has at least so many templates of other senders in use, which share its memory. */
    int crowding;

    int running;

    /** Those of the running turns that need a template. */
    int coded;

    int taken;
    long avoidedUntilNanos = System.nanoTime();

    Destination(URI node) {
      this.node = node;
    }

    long avoidedForNanos(long now) {
      return Math.max(0, avoidedUntilNanos - now);
    }
  }

  /** The use of a node for one sample. */
  final class Turn implements AutoCloseable {
    private final Destination destination;
    private final @Nullable SenderTemplate template;
    private final @Nullable Destination feeder;
    private final int beside;
    private boolean bringsTemplate;

    private Turn(Destination destination, @Nullable SenderTemplate template) {
      this.destination = destination;
      this.template = template;
      this.beside = destination.crowding;
      this.bringsTemplate =
          template != null
              && !destination.held.contains(template)
              && destination.arriving.add(template);
      this.feeder = bringsTemplate ? freeFeeder(template).orElse(null) : null;
      if (feeder != null) {
        feeder.feeding = true;
      } else if (bringsTemplate) {
        sending++;
      }
      destination.running++;
      destination.coded += template == null ? 0 : 1;
      destination.taken++;
    }

    URI node() {
      return destination.node;
    }

    /** Sends the template if this node lacks it, unless it says that it is too crowded. */
    void bringTemplate(Client client, Progress progress) {
      if (template == null || !bringsTemplate) {
        return;
      }
      try {
        template.sendTo(node(), feeder == null ? null : feeder.node, beside, client, progress);
      } catch (SeqshardException e) {
        if (feeder == null || e.code() != ErrorCode.OVERLOADED) {
          throw e;
        }
        synchronized (Destinations.this) {
          destination.crowding = beside + 1;
        }
        return;
      }
      synchronized (Destinations.this) {
        destination.held.add(template);
        endBringing();
      }
    }

    private void endBringing() {
      if (bringsTemplate) {
        bringsTemplate = false;
        destination.arriving.remove(template);
        if (feeder != null) {
          feeder.feeding = false;
        } else {
          sending--;
        }
      }
      Destinations.this.notifyAll();
    }

    /**
     * Another node that has the template, or else soon will. It stays the same, since a builder
     * makes a call for each pair of holders.
     */
    @Nullable URI second() {
      synchronized (Destinations.this) {
        long now = System.nanoTime();
        Comparator<Destination> order =
            Comparator.<Destination, Boolean>comparing(d -> !d.held.contains(template))
                .thenComparing(d -> !d.equals(destination.partner))
                .thenComparingLong(d -> all.stream().filter(o -> d.equals(o.partner)).count());
        destination.partner =
            all.stream()
                .filter(d -> !d.equals(destination) && d.avoidedForNanos(now) == 0)
                .filter(d -> d.held.contains(template) || d.arriving.contains(template))
                .min(order)
                .orElse(null);
        return destination.partner == null ? null : destination.partner.node;
      }
    }

    void lostTemplate() {
      synchronized (Destinations.this) {
        destination.held.remove(template);
      }
    }

    void avoid() {
      synchronized (Destinations.this) {
        destination.avoidedUntilNanos = System.nanoTime() + AVOIDED_FOR.toNanos();
      }
    }

    @Override
    public void close() {
      synchronized (Destinations.this) {
        destination.running--;
        destination.coded -= template == null ? 0 : 1;
        endBringing();
      }
    }
  }

  /** For a sender of about so many genomes. */
  Destinations(List<URI> nodes, int genomes) {
    nodes.forEach(node -> all.add(new Destination(node)));
    Collections.shuffle(all);
    // Each costs a transfer and shares the staging, so their sum is least near the square root.
    this.mostHolders = (int) Math.ceil(1.25 * Math.sqrt(genomes));
  }

  /** For a template that these nodes have kept. */
  synchronized void addHolders(SenderTemplate template, List<URI> holders) {
    List<URI> known = all.stream().map(d -> d.node).toList();
    holders.stream()
        .filter(node -> !known.contains(node))
        .forEach(node -> all.add(new Destination(node)));
    all.stream().filter(d -> holders.contains(d.node)).forEach(d -> d.held.add(template));
  }

  /** Waits for a template to reach a node. The turn brings it only if none has it. */
  synchronized Turn take(@Nullable SenderTemplate template) {
    try {
      while (true) {
        Optional<Destination> chosen = template == null ? sound().findFirst() : choose(template);
        if (chosen.isPresent()) {
          return new Turn(chosen.get(), template);
        }
        wait();
      }
    } catch (InterruptedException e) {
      throw Client.interrupted(e);
    }
  }

  private Optional<Destination> choose(SenderTemplate template) {
    List<Destination> holders = holders(template);
    if (holders.isEmpty()) {
      return newHolder(template)
          .filter(_ -> sending < Math.clamp(mostHolders / 4, 2, FIRST_SENT_AT_ONCE));
    }
    boolean early = arriving(template) > holders.size() / 2;
    return Optional.of(holders.getFirst()).filter(d -> !early || d.running < EARLY_GENOMES_A_NODE);
  }

  /** A turn that only brings the template to one more node, if genomes queue at those with it. */
  synchronized Optional<Turn> widen(SenderTemplate template) {
    List<Destination> holders = holders(template);
    boolean queueing =
        !holders.isEmpty()
            && holders.getFirst().running > 0
            && holders.stream().anyMatch(d -> d.coded > 1);
    return queueing
            && !template.isPurged()
            && holders.size() + arriving(template) < mostHolders
            && (freeFeeder(template).isPresent() || sending < LATER_SENT_AT_ONCE)
        ? newHolder(template).map(destination -> new Turn(destination, template))
        : Optional.empty();
  }

  /** The least busy first. If all have failed lately, the one that did so longest ago. */
  private Stream<Destination> sound() {
    long now = System.nanoTime();
    long leastAvoided = all.stream().mapToLong(d -> d.avoidedForNanos(now)).min().orElseThrow();
    return all.stream()
        .filter(d -> d.avoidedForNanos(now) == leastAvoided)
        .sorted(
            Comparator.<Destination>comparingInt(d -> d.running).thenComparingInt(d -> d.taken));
  }

  private List<Destination> holders(SenderTemplate template) {
    return sound().filter(d -> d.held.contains(template)).toList();
  }

  private long arriving(SenderTemplate template) {
    return sound().filter(d -> d.arriving.contains(template)).count();
  }

  private Optional<Destination> newHolder(SenderTemplate template) {
    return sound()
        .filter(d -> !d.held.contains(template) && !d.arriving.contains(template))
        .min(Comparator.comparingInt(d -> d.crowding));
  }

  private Optional<Destination> freeFeeder(@Nullable SenderTemplate template) {
    return sound().filter(d -> d.held.contains(template) && !d.feeding).findFirst();
  }
}
