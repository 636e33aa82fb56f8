package org.seqshard.tools.synth;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Large deletions, inversions and translocations. A chromosome is divided into slots, each with one
 * event that some samples share. In one slot, a sample has an event of its own instead.
 */
final class Rearrangements {
  private static final int SLOT_BASES = 800_000;
  private static final List<Kind> KINDS = List.of(Kind.values());

  private enum Kind {
    DELETION,
    INVERSION,
    TRANSLOCATION
  }

  private record Slot(
      int chromosome, Stretch stretch, List<Stretch> arrivals, List<Stretch> rest) {}

  private record Event(Kind kind, long start, long end, int destination) {
    static Event draw(Stretch slot, int slots, SplittableRandom random) {
      long length = (long) Dice.logUniform(random, slot.length() / 800.0, slot.length() / 4.0);
      long start = random.nextLong(slot.length() - length);
      Kind kind = KINDS.get(random.nextInt(KINDS.size()));
      return new Event(kind, start, start + length, random.nextInt(slots));
    }
  }

  private Rearrangements() {}

  /** Each of the sample's chromosomes, as stretches of the ancestor. */
  static List<List<Stretch>> chromosomes(Ancestor ancestor, int sample) {
    List<Slot> slots = slots(ancestor.chromosomes);
    SplittableRandom shared = Dice.SHARED_REARRANGEMENTS.of(ancestor.seed);
    SplittableRandom own = Dice.REARRANGEMENTS.of(ancestor.seed, sample);
    int privateSlot = own.nextInt(slots.size());
    for (int i = 0; i < slots.size(); i++) {
      Slot slot = slots.get(i);
      Event event = Event.draw(slot.stretch, slots.size(), shared);
      double frequency = Dice.logUniform(shared, 0.005, 0.5);
      if (i == privateSlot) {
        apply(Event.draw(slot.stretch, slots.size(), own), slot, slots);
      } else if (own.nextDouble() < frequency) {
        apply(event, slot, slots);
      } else {
        slot.rest.add(slot.stretch);
      }
    }
    List<List<Stretch>> chromosomes = new ArrayList<>();
    for (Slot slot : slots) {
      if (slot.chromosome == chromosomes.size()) {
        chromosomes.add(new ArrayList<>());
      }
      slot.arrivals.forEach(stretch -> append(chromosomes.getLast(), stretch));
      slot.rest.forEach(stretch -> append(chromosomes.getLast(), stretch));
    }
    return chromosomes;
  }

  private static List<Slot> slots(List<Stretch> chromosomes) {
    List<Slot> slots = new ArrayList<>();
    for (int i = 0; i < chromosomes.size(); i++) {
      long length = chromosomes.get(i).length();
      long count = Math.max(1, length / SLOT_BASES);
      for (long n = 0; n < count; n++) {
        Stretch slot = chromosomes.get(i).part(length * n / count, length * (n + 1) / count);
        slots.add(new Slot(i, slot, new ArrayList<>(), new ArrayList<>()));
      }
    }
    return slots;
  }

  private static void apply(Event event, Slot slot, List<Slot> slots) {
    Stretch changed = slot.stretch.part(event.start, event.end);
    slot.rest.add(slot.stretch.part(0, event.start));
    switch (event.kind) {
      case DELETION -> {}
      case INVERSION -> slot.rest.add(changed.flipped());
      case TRANSLOCATION -> slots.get(event.destination).arrivals.add(changed);
    }
    slot.rest.add(slot.stretch.part(event.end, slot.stretch.length()));
  }

  /** Joins neighbours, or a gene would be cut in two where nothing happened. */
  private static void append(List<Stretch> chromosome, Stretch next) {
    Stretch last = chromosome.isEmpty() ? null : chromosome.getLast();
    if (last != null && !last.reversed() && !next.reversed() && last.to() == next.from()) {
      chromosome.set(chromosome.size() - 1, Stretch.forward(last.from(), next.to()));
    } else {
      chromosome.add(next);
    }
  }
}
