package org.seqshard.query.gateway;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Locus;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.Strand;
import org.seqshard.common.engine.Dataset;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.suffix.Sections;
import org.seqshard.wire.Bound;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeKind;
import org.seqshard.wire.SampleRecord;

/** Words the error for ranges that no replica answers for. */
final class MissingRanges {
  private static final int PREFIX_BASES = 24;
  private static final int RANGES_IN_MESSAGE = 8;
  private static final int LOCI_IN_RANGE = 20;

  /** Every contig has a bin, and an example holds all its bins in the heap. */
  private static final int MOST_EXAMPLE_CONTIGS = 30_000;

  /** The bins of one sample, to say what a bin range holds. */
  record Example(String sample, List<Directories.Place> places) {
    static final Example NONE = new Example("", List.of());

    /** From the first sample whose directory is within reach, if any is. */
    static Example find(Dataset dataset, Directories directories) {
      long now = System.nanoTime();
      for (SampleRecord sample : dataset.samples()) {
        if (sample.getContigs() <= MOST_EXAMPLE_CONTIGS
            && directories.routeOf(sample.getId()).replicas().stream()
                .anyMatch(n -> !n.suspect(now))) {
          try {
            return new Example(sample.getName(), directories.places(sample.getId()));
          } catch (SeqshardException alsoMissing) {
            return NONE;
          }
        }
      }
      return NONE;
    }
  }

  private MissingRanges() {}

  static SeqshardException error(List<Route> routes, Example example) {
    return error("No replica answers for %d of the ranges that the query needs", routes, example);
  }

  /** With no version to read, a query is not planned, so which ranges it needs is not known. */
  static SeqshardException withoutMajority(List<Route> routes, Example example) {
    return error(
        "No query can run, as most of the catalog's voters are out of reach. Also, no replica answers for %d of the cluster's ranges",
        routes, example);
  }

  private static SeqshardException error(String opening, List<Route> routes, Example example) {
    List<Map<String, Object>> named =
        routes.stream().map(route -> describe(route.range(), example)).toList();
    String some =
        named.stream()
            .limit(RANGES_IN_MESSAGE)
            .map(range -> range.get("name") + " on " + range.get("replicas"))
            .collect(Collectors.joining("; "));
    return new SeqshardException(
        ErrorCode.RANGES_UNAVAILABLE,
        (opening + ": %s%s. Bring those nodes back.")
            .formatted(named.size(), some, named.size() > RANGES_IN_MESSAGE ? "; ..." : ""),
        Map.of("missing_ranges", named),
        null);
  }

  private static Map<String, Object> describe(Range range, Example example) {
    boolean bins = range.getKind() == RangeKind.BIN_RANGE;
    long low = range.getLow().getKey();
    long last = lastKey(range.getHigh());
    Map<String, Object> named = new LinkedHashMap<>();
    named.put("id", range.getId());
    named.put("kind", bins ? "bin" : "suffix");
    named.put(
        "name",
        bins
            ? "bin range %d (keys %d to %d)".formatted(range.getId(), low, last)
            : "suffix range %d (%s to %s; %s)"
                .formatted(
                    range.getId(), prefix(low), prefix(last), Sections.name(range.getSection())));
    named.put("first", bins ? low : prefix(low));
    named.put("last", bins ? last : prefix(last));
    named.put("replicas", range.getReplicasList());
    if (bins && !example.places.isEmpty()) {
      List<String> loci =
          example.places.stream()
              .filter(bin -> low <= bin.key() && bin.key() <= last)
              .map(
                  bin ->
                      new Locus(example.sample, bin.chrom(), bin.start(), bin.end(), Strand.NONE))
              .map(Locus::toString)
              .toList();
      named.put("loci_sample", example.sample);
      named.put("loci_count", loci.size());
      named.put("loci", loci.stream().limit(LOCI_IN_RANGE).toList());
    }
    return named;
  }

  private static long lastKey(Bound high) {
    return high.getTie() > 0 ? high.getKey() : high.getKey() - 1;
  }

  private static String prefix(long key) {
    var letters = new StringBuilder();
    for (int shift = 2 * (PREFIX_BASES - 1); shift >= 0; shift -= 2) {
      letters.append(Bases.letter((int) (key >>> shift) & 3));
    }
    return letters.toString();
  }
}
