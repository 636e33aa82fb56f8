package org.seqshard.query.join;

import static java.util.Comparator.naturalOrder;
import static java.util.Comparator.nullsFirst;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.seqshard.common.Region;
import org.seqshard.common.Strand;
import org.seqshard.common.engine.Dataset;
import org.seqshard.query.join.RandomCohort.Sample;
import org.seqshard.wire.Field;
import org.seqshard.wire.Filter;
import org.seqshard.wire.Fit;
import org.seqshard.wire.Join;
import org.seqshard.wire.Output;
import org.seqshard.wire.Scan;
import org.seqshard.wire.Source;

/** A scan's rows by its definition, with nested loops. */
final class BruteForce {
  private static final Region NO_REGION =
      new Region("", 0, 0, Strand.NONE, null, null, null, Map.of());

  private BruteForce() {}

  /** The label is a region's track or a hit's motif; the number its distance or mismatches. */
  private record Item(Sample sample, String label, long number, Region region) {
    Object get(Field field) {
      return switch (field) {
        case SAMPLE -> sample.name();
        case MOTIF, TRACK -> label;
        case CHROM -> region.chrom();
        case CHROM_START -> number < 0 ? number : region.start();
        case CHROM_END -> number < 0 ? number : region.end();
        case LENGTH -> region.end() - region.start();
        case STRAND -> region.strand().symbol();
        case MISMATCHES, DISTANCE -> number;
        case NAME -> region.name();
        case SCORE -> region.score();
        case TYPE -> region.type();
        case ATTRIBUTES -> region.attributes();
        default -> throw new IllegalArgumentException(field.name());
      };
    }
  }

  private static final class Group {
    long count;
    long leftLength;
    long overlapLength;
    final Set<List<Object>> covered = new HashSet<>();
  }

  static List<List<Object>> rows(RandomCohort cohort, Scan scan) {
    List<List<Object>> rows = new ArrayList<>();
    Map<List<Object>, Group> groups = new HashMap<>();
    for (Sample sample : cohort.samples) {
      if (!Dataset.toIds(scan.getSamples()).get(sample.id())) {
        continue;
      }
      List<Item> rights = items(sample, scan.getJoin().getRight());
      for (Item a : items(sample, scan.getLeft())) {
        for (Item b : scan.hasJoin() ? partners(a, rights, scan.getJoin()) : List.of(a)) {
          List<Object> row = new ArrayList<>();
          scan.getOutputsList()
              .forEach(o -> row.add(itemOf(o, a, b, scan.getJoin()).get(o.getField())));
          rows.add(row);
          add(groups.computeIfAbsent(row, _ -> new Group()), a, b, !scan.hasJoin());
        }
      }
    }
    return scan.getMeasuresCount() == 0
        ? rows
        : groups.entrySet().stream().map(e -> measured(e.getKey(), e.getValue(), scan)).toList();
  }

  private static List<Item> partners(Item a, List<Item> rights, Join join) {
    return join.getNearestCount() > 0
        ? List.of(a)
        : rights.stream().filter(b -> fits(a.region, join.getFit(), b.region)).toList();
  }

  private static Item itemOf(Output output, Item a, Item b, Join join) {
    if (!output.getRight() || join.getNearestCount() == 0) {
      return output.getRight() ? b : a;
    }
    Filter.TrackTest test = join.getNearest(output.getNearest());
    return nearest(
            a.region,
            regions(a.sample, test.getTrack()).stream()
                .filter(r -> fits(a.region, test.getFit(), r)))
        .map(region -> new Item(a.sample, "", gap(a.region, region), region))
        .orElse(new Item(a.sample, "", -1, NO_REGION));
  }

  static Optional<Region> nearest(Region a, Stream<Region> regions) {
    return regions.min(
        Comparator.<Region>comparingLong(b -> gap(a, b))
            .thenComparing(b -> a.start() >= b.end() || b.start() >= a.end())
            .thenComparingLong(Region::start)
            .thenComparingLong(Region::end)
            .thenComparing(Region::strand)
            .thenComparing(Region::name, nullsFirst(naturalOrder()))
            .thenComparing(Region::type, nullsFirst(naturalOrder())));
  }

  private static void add(Group group, Item a, Item b, boolean cover) {
    group.count++;
    for (long base = a.region.start(); base < a.region.end(); base++) {
      group.leftLength++;
      group.overlapLength += b.region.start() <= base && base < b.region.end() ? 1 : 0;
      if (cover) {
        group.covered.add(Arrays.asList(a.sample.id(), a.label, a.region.chrom(), base));
      }
    }
  }

  private static List<Object> measured(List<Object> key, Group group, Scan scan) {
    List<Object> row = new ArrayList<>(key);
    for (var measure : scan.getMeasuresList()) {
      row.add(
          switch (measure) {
            case COUNT -> group.count;
            case SUM_LEFT_LENGTH -> group.leftLength;
            case SUM_OVERLAP_LENGTH -> group.overlapLength;
            default -> (long) group.covered.size();
          });
    }
    return row;
  }

  private static List<Item> items(Sample sample, Source source) {
    List<Item> items = new ArrayList<>();
    for (String track : source.getRegions().getTracksList()) {
      regions(sample, track).forEach(region -> items.add(new Item(sample, track, 0, region)));
    }
    if (source.hasMatches()) {
      for (RandomCohort.Hit hit : sample.hits()) {
        String motif = RandomCohort.MOTIFS.get(hit.motif());
        items.add(new Item(sample, motif, hit.mismatches(), hit.place()));
      }
    }
    return items.stream().filter(item -> passes(item, source.getFilter())).toList();
  }

  static List<Region> regions(Sample sample, String track) {
    return sample.tracks().getOrDefault(track, List.of());
  }

  private static boolean passes(Item item, Filter filter) {
    return switch (filter.getConditionCase()) {
      case CONDITION_NOT_SET -> true;
      case ALL -> filter.getAll().getFiltersList().stream().allMatch(f -> passes(item, f));
      case ANY -> filter.getAny().getFiltersList().stream().anyMatch(f -> passes(item, f));
      case NOT -> !passes(item, filter.getNot());
      case TRACK_TEST ->
          regions(item.sample, filter.getTrackTest().getTrack()).stream()
              .anyMatch(b -> fits(item.region, filter.getTrackTest().getFit(), b));
      case TEXT_IN ->
          item.get(filter.getTextIn().getField()) instanceof String text
              && filter.getTextIn().getValuesList().contains(text);
      case BETWEEN -> {
        long value = (Long) item.get(filter.getBetween().getField());
        yield filter.getBetween().getMin() <= value && value <= filter.getBetween().getMax();
      }
      case SAMPLE_IN -> Dataset.toIds(filter.getSampleIn()).get(item.sample.id());
    };
  }

  static boolean fits(Region a, Fit fit, Region b) {
    boolean stranded = a.strand() != Strand.NONE && b.strand() != Strand.NONE;
    boolean strandsFit =
        switch (fit.getStrands()) {
          case SAME -> stranded && a.strand() == b.strand();
          case OPPOSITE -> stranded && a.strand() != b.strand();
          default -> true;
        };
    boolean placesFit =
        switch (fit.getRelation()) {
          case INSIDE -> b.start() <= a.start() && a.end() <= b.end();
          case CONTAINS -> a.start() <= b.start() && b.end() <= a.end();
          case OVERLAPPING -> a.start() < b.end() && b.start() < a.end();
          default -> gap(a, b) <= fit.getDistance();
        };
    return strandsFit && placesFit && a.chrom().equals(b.chrom());
  }

  static long gap(Region a, Region b) {
    return Math.max(0, Math.max(a.start() - b.end(), b.start() - a.end()));
  }
}
