package org.seqshard.query.gateway;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Ranges;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeKind;
import org.seqshard.wire.Section;

/** The ranges of one catalog state, arranged for routing. Immutable. */
final class Layout {
  /** The ranges of one index, in key order. */
  record Index(List<Route> routes, long[] lowKeys, long bytes) {
    Index(List<Route> routes) {
      this(
          routes,
          routes.stream().mapToLong(r -> r.range().getLow().getKey()).toArray(),
          routes.stream().mapToLong(Route::bytes).sum());
    }

    /** The last range that may hold the key. */
    int lastWith(long key) {
      int found = Arrays.binarySearch(lowKeys, key);
      if (found < 0) {
        return -found - 2;
      }
      while (found + 1 < lowKeys.length && lowKeys[found + 1] == key) {
        found++;
      }
      return found;
    }

    /** Whether a range that starts at or before the key reaches it. A cut may split a key. */
    boolean reaches(int range, long key) {
      var high = routes.get(range).range().getHigh();
      return key < high.getKey() || (key == high.getKey() && high.getTie() > 0);
    }
  }

  private final List<Range> ranges;
  private final Index bins;
  private final Map<Section, Index> suffixes = new LinkedHashMap<>();
  private final Map<Integer, Route> byId;

  /** Each range as it last was otherwise, since nodes learn of a change at different moments. */
  private final Map<Integer, Route> replaced = new HashMap<>();

  private final SuffixSections sections;

  /** Takes over the routes of the ranges that an earlier layout has too. */
  Layout(
      CatalogState state, Function<List<String>, List<NodeLink>> links, @Nullable Layout earlier) {
    Function<Range, Route> route =
        range -> {
          Route known =
              earlier == null ? null : earlier.route(range.getId(), r -> r.range().equals(range));
          return known != null
              ? known
              : new Route(range, fileSet(range), links.apply(range.getReplicasList()));
        };
    this.ranges = state.ranges();
    this.bins = new Index(state.ranges(RangeKind.BIN_RANGE).stream().map(route).toList());
    Ranges.bySection(ranges)
        .asMap()
        .forEach(
            (section, its) -> suffixes.put(section, new Index(its.stream().map(route).toList())));
    this.byId = routes().collect(Collectors.toMap(r -> r.range().getId(), r -> r));
    if (earlier != null) {
      byId.forEach(
          (id, now) -> replaced.compute(id, (_, _) -> earlier.route(id, r -> !r.equals(now))));
    }
    this.sections = new SuffixSections(suffixes, bins, state.settings().getStride());
  }

  private static long fileSet(Range range) {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    range.getFilesList().forEach(file -> hasher.putBytes(file.getNameBytes().toByteArray()));
    return hasher.hash().asLong();
  }

  @SuppressWarnings("ReferenceEquality") // States share the list while no range changes.
  boolean shows(CatalogState state) {
    return ranges == state.ranges();
  }

  Index bins() {
    return bins;
  }

  SuffixSections sections() {
    return sections;
  }

  Stream<Route> routes() {
    return Stream.concat(
        bins.routes.stream(), suffixes.values().stream().flatMap(index -> index.routes.stream()));
  }

  /** The range's route, or else the one that it replaced, whichever fits. */
  @Nullable Route route(int rangeId, Predicate<Route> fits) {
    Route route = byId.get(rangeId);
    if (route != null && !fits.test(route)) {
      route = replaced.get(rangeId);
      return route != null && fits.test(route) ? route : null;
    }
    return route;
  }
}
