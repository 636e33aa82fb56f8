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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the node for each sample: the one least busy with this sender's, avoiding those that
 * failed lately. A coded genome needs a node that has its template, and more nodes get that only
 * while all that have it are busy. Each that has it feeds one other at a time. Thread-safe.
 */
final class Destinations {
  private static final Duration AVOIDED_FOR = Duration.ofSeconds(30);

  /**
   * Over the sender's link. More would make the first later, and one alone may be slow to take it.
   */
  private static final int FIRST_SENT_AT_ONCE = 4;

  /** The same once deltas need that link too. */
  private static final int LATER_SENT_AT_ONCE = 1;

  private final List<Destination> all = new ArrayList<>();
  private final int mostHolders;
  private int sending;

  private static final class Destination {
    final URI node;
    final Set<SenderTemplate> held = new HashSet<>();
    final Set<SenderTemplate> arriving = new HashSet<>();
    boolean feeding;
    int running;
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
    private boolean bringsTemplate;

    private Turn(Destination destination, @Nullable SenderTemplate template) {
      this.destination = destination;
      this.template = template;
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
      destination.taken++;
    }

    URI node() {
      return destination.node;
    }

    /** Sends the template if this node lacks it. */
    void bringTemplate(Client client, Progress progress) {
      if (template != null && bringsTemplate) {
        template.sendTo(node(), feeder == null ? null : feeder.node, client, progress);
        synchronized (Destinations.this) {
          destination.held.add(template);
          endBringing();
        }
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
        Destinations.this.notifyAll();
      }
    }

    /** The next node that has the template too, or soon will. */
    @Nullable URI second() {
      synchronized (Destinations.this) {
        int own = all.indexOf(destination);
        long now = System.nanoTime();
        return IntStream.range(1, all.size())
            .mapToObj(i -> all.get((own + i) % all.size()))
            .filter(
                d ->
                    d.avoidedForNanos(now) == 0
                        && (d.held.contains(template) || d.arriving.contains(template)))
            .map(d -> d.node)
            .findFirst()
            .orElse(null);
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
        endBringing();
      }
    }
  }

  /** For a sender of about so many genomes. */
  Destinations(List<URI> nodes, int genomes) {
    nodes.forEach(node -> all.add(new Destination(node)));
    Collections.shuffle(all);
    // Each costs a transfer and shares the staging, so their sum is least near the square root.
    this.mostHolders = (int) Math.ceil(1.5 * Math.sqrt(genomes));
  }

  /** May wait for a template to reach a node. */
  synchronized Turn take(@Nullable SenderTemplate template) {
    try {
      while (true) {
        Optional<Destination> chosen = choose(template);
        if (chosen.isPresent()) {
          return new Turn(chosen.get(), template);
        }
        wait();
      }
    } catch (InterruptedException e) {
      throw Client.interrupted(e);
    }
  }

  private Optional<Destination> freeFeeder(@Nullable SenderTemplate template) {
    long now = System.nanoTime();
    return all.stream()
        .filter(d -> d.held.contains(template) && !d.feeding && d.avoidedForNanos(now) == 0)
        .min(Comparator.comparingInt(d -> d.running));
  }

  private Optional<Destination> choose(@Nullable SenderTemplate template) {
    long now = System.nanoTime();
    long leastAvoided = all.stream().mapToLong(d -> d.avoidedForNanos(now)).min().orElseThrow();
    List<Destination> sound =
        all.stream()
            .filter(d -> d.avoidedForNanos(now) == leastAvoided)
            .sorted(
                Comparator.<Destination>comparingInt(d -> d.running).thenComparingInt(d -> d.taken))
            .toList();
    List<Destination> holders =
        sound.stream().filter(d -> template == null || d.held.contains(template)).toList();
    long arriving = sound.stream().filter(d -> d.arriving.contains(template)).count();
    boolean widen =
        (holders.isEmpty() || holders.getFirst().running > 0)
            && (freeFeeder(template).isPresent()
                || sending < (holders.isEmpty() ? FIRST_SENT_AT_ONCE : LATER_SENT_AT_ONCE))
            && holders.size() + arriving < Math.max(1, mostHolders);
    return sound.stream()
        .filter(d -> widen && !holders.contains(d) && !d.arriving.contains(template))
        .findFirst()
        .or(() -> holders.stream().findFirst());
  }
}
