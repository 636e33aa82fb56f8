package org.seqshard.query.join;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.seqshard.common.engine.Dataset;
import org.seqshard.wire.Field;
import org.seqshard.wire.Filter;
import org.seqshard.wire.Fit;
import org.seqshard.wire.Join;
import org.seqshard.wire.Measure;
import org.seqshard.wire.Scan;
import org.seqshard.wire.Source;

/** Scans of every shape, with distances on either side of the halo. */
record RandomScans(RandomCohort cohort, Random random) {

  private static final List<Field> OF_NEAREST =
      List.of(Field.CHROM_START, Field.CHROM_END, Field.NAME, Field.DISTANCE);

  Scan next() {
    var scan = Scan.newBuilder().setSamples(samples()).setLeft(source());
    boolean nearest = random.nextInt(6) == 0;
    if (nearest) {
      Join.Builder join = scan.getJoinBuilder();
      join.getFitBuilder().setRelation(Fit.Relation.NEAR).setDistance(Long.MAX_VALUE);
      for (String track : List.of(pick(RandomCohort.TRACKS), pick(RandomCohort.TRACKS))) {
        Fit.Builder fit = join.getFit().toBuilder().setStrands(fit().getStrands());
        join.addNearestBuilder().setTrack(track).setFit(fit);
        join.getRightBuilder().getRegionsBuilder().addTracks(track);
      }
    } else if (random.nextBoolean()) {
      scan.getJoinBuilder().setRight(source()).setFit(fit());
    }
    boolean grouped = random.nextBoolean();
    for (int count = random.nextInt(grouped ? 3 : 9); count > 0; count--) {
      boolean right = scan.hasJoin() && random.nextBoolean();
      Source source = right ? scan.getJoin().getRight() : scan.getLeft();
      scan.addOutputsBuilder()
          .setRight(right)
          .setNearest(nearest && right ? random.nextInt(2) : 0)
          .setField(pick(nearest && right ? OF_NEAREST : fields(source)));
    }
    List<Measure> measures = new ArrayList<>(List.of(Measure.COUNT, Measure.SUM_LEFT_LENGTH));
    if (scan.hasJoin() && !nearest) {
      measures.add(Measure.SUM_OVERLAP_LENGTH);
    } else if (!scan.hasJoin() && scan.getLeft().hasRegions()) {
      measures.add(Measure.COVERED_BASES);
    }
    for (int count = grouped ? 1 + random.nextInt(2) : 0; count > 0; count--) {
      scan.addMeasures(pick(measures));
    }
    return scan.build();
  }

  private static List<Field> fields(Source source) {
    List<Field> fields = new ArrayList<>(Side.LOCUS);
    fields.add(Field.LENGTH);
    fields.addAll(
        source.hasMatches()
            ? List.of(Field.MOTIF, Field.MISMATCHES)
            : List.of(Field.TRACK, Field.NAME, Field.SCORE, Field.TYPE, Field.ATTRIBUTES));
    return fields;
  }

  private ByteString samples() {
    var ids = new BitSet();
    cohort.samples.forEach(sample -> ids.set(sample.id(), random.nextInt(4) > 0));
    return Dataset.toBytes(ids);
  }

  private Source source() {
    var source = Source.newBuilder();
    if (random.nextInt(3) == 0) {
      source.getMatchesBuilder().addAllMotifs(RandomCohort.MOTIFS).setMaxMismatches(2);
    } else {
      int first = random.nextInt(RandomCohort.TRACKS.size());
      int limit = random.nextInt(4) == 0 ? RandomCohort.TRACKS.size() : first + 1;
      source.getRegionsBuilder().addAllTracks(RandomCohort.TRACKS.subList(first, limit));
    }
    return switch (random.nextInt(4)) {
      case 0 -> source.build();
      case 1 -> source.setFilter(window()).build();
      default -> source.setFilter(filter(2, source.hasRegions())).build();
    };
  }

  private Filter window() {
    var all = Filter.List.newBuilder().addFilters(textIn(Field.CHROM, RandomCohort.CHROMS));
    return Filter.newBuilder().setAll(all.addFilters(between()).addFilters(between())).build();
  }

  private Filter filter(int depth, boolean ofRegions) {
    var filter = Filter.newBuilder();
    switch (random.nextInt(depth == 0 ? 7 : 11)) {
      case 0 -> filter.mergeFrom(between());
      case 1 -> filter.setSampleIn(samples());
      case 2 ->
          filter.mergeFrom(
              ofRegions && random.nextBoolean()
                  ? textIn(Field.NAME, List.of("né0", "né1", "né2"))
                  : textIn(Field.STRAND, List.of("+", "-", ".")));
      case 7 -> filter.setAll(list(depth, ofRegions));
      case 8 -> filter.setAny(list(depth, ofRegions));
      case 9, 10 -> filter.setNot(filter(depth - 1, ofRegions));
      default -> filter.getTrackTestBuilder().setTrack(pick(RandomCohort.TRACKS)).setFit(fit());
    }
    return filter.build();
  }

  private Filter.List list(int depth, boolean ofRegions) {
    var list = Filter.List.newBuilder();
    for (int count = random.nextInt(4); count > 0; count--) {
      list.addFilters(filter(depth - 1, ofRegions));
    }
    return list.build();
  }

  private Filter textIn(Field field, List<String> values) {
    var textIn = Filter.TextIn.newBuilder().setField(field);
    return Filter.newBuilder()
        .setTextIn(textIn.addValues(pick(values)).addValues(pick(values)))
        .build();
  }

  private Filter between() {
    long min = random.nextInt(4) == 0 ? Long.MIN_VALUE : random.nextInt(120);
    long max = random.nextInt(4) == 0 ? Long.MAX_VALUE : Math.max(0, min) + random.nextInt(150);
    Field field = pick(List.of(Field.CHROM_START, Field.CHROM_END, Field.LENGTH));
    return Filter.newBuilder()
        .setBetween(Filter.Between.newBuilder().setField(field).setMin(min).setMax(max))
        .build();
  }

  Fit fit() {
    long edge = cohort.halo + random.nextInt(-1, 2) - pick(List.of(0L, 12L));
    return Fit.newBuilder()
        .setRelationValue(Math.min(Fit.Relation.NEAR_VALUE, random.nextInt(5)))
        .setDistance(pick(List.of(-1L, 0L, edge, edge, random.nextLong(150), Long.MAX_VALUE)))
        .setStrandsValue(Math.max(0, random.nextInt(-2, 3)))
        .build();
  }

  private <T> T pick(List<T> choices) {
    return RandomCohort.pick(random, choices);
  }
}
