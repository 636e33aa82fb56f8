package org.seqshard.index.match;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.seqshard.common.engine.Dataset;
import org.seqshard.wire.Field;
import org.seqshard.wire.Filter;
import org.seqshard.wire.Fit;
import org.seqshard.wire.Join;
import org.seqshard.wire.MatchSource;
import org.seqshard.wire.Measure;
import org.seqshard.wire.Output;
import org.seqshard.wire.RegionSource;
import org.seqshard.wire.Scan;
import org.seqshard.wire.Source;

/** Scans whose motifs come from the loaded genomes, mostly from the edges of their bins. */
record RandomScans(LoadedRanges loaded, Random random, int halo) {
  static final List<String> TRACKS = List.of("gene", "peak");

  private static final List<Field> KEYS =
      List.of(Field.STRAND, Field.MOTIF, Field.MISMATCHES, Field.SAMPLE);
  private static final List<Field> PLACES =
      List.of(Field.CHROM, Field.CHROM_START, Field.CHROM_END, Field.SEQUENCE);

  Scan next() {
    MatchSource source = source();
    var scan = Scan.newBuilder().setSamples(Dataset.toBytes(someSamples()));
    scan.getLeftBuilder().setMatches(source);
    if (random.nextInt(3) > 0) {
      scan.getLeftBuilder().setFilter(filter(2));
    }
    TRACKS.forEach(track -> scan.addTracks(loaded.choice(track)));
    boolean counts = random.nextBoolean();
    List<Field> fields = new ArrayList<>(KEYS);
    if (counts) {
      scan.addMeasures(Measure.COUNT);
      fields.removeIf(_ -> random.nextBoolean());
    } else {
      fields.addAll(PLACES);
    }
    fields.forEach(field -> scan.addOutputs(Output.newBuilder().setField(field)));
    Fit fit = fit();
    int longest = source.getMotifsList().stream().mapToInt(String::length).max().orElseThrow();
    if (random.nextInt(4) == 0 && fit.getDistance() + longest <= halo) {
      var right = Source.newBuilder().setRegions(RegionSource.newBuilder().addTracks(pick(TRACKS)));
      scan.setJoin(Join.newBuilder().setRight(right).setFit(fit));
      scan.addOutputs(Output.newBuilder().setField(Field.CHROM_START).setRight(true));
    }
    return scan.build();
  }

  private MatchSource source() {
    int length = pick(List.of(1, 3, 8, 20, 24, 24, 24, 29, 31, 32, 32, 33, 64, 200, 1000));
    var source =
        MatchSource.newBuilder().setMaxMismatches(random.nextInt(Math.min(10, length / 3) + 1));
    if (random.nextInt(4) == 0) {
      source.setPam3(pick(List.of("", "NR", "B"))).setPam5(pick(List.of("", "Y", "N".repeat(24))));
    }
    for (int left = length < 8 ? 1 : 4; left > 0; left--) {
      source.addMotifs(motif(length - (length > 1 && random.nextInt(4) == 0 ? 1 : 0)));
    }
    return source.build();
  }

  private String motif(int length) {
    var genome = pick(List.copyOf(loaded.genomes.values()));
    var bin = pick(genome.bins());
    String contig = genome.contigs().get(bin.chrom());
    long near =
        pick(
            List.of(
                bin.start(),
                bin.end(),
                (long) contig.indexOf('N', (int) bin.start()),
                (long) random.nextInt(contig.length() + 1)));
    int start = Math.clamp(near - random.nextInt(length + 2), 0, contig.length());
    String text = (contig + "A".repeat(length)).substring(start, start + length).replace('N', 'A');
    var motif =
        new StringBuilder(random.nextBoolean() ? text : RandomGenomes.reverseComplement(text));
    for (int changes = random.nextInt(3); changes > 0; changes--) {
      motif.setCharAt(random.nextInt(length), "ACGTRYBN".charAt(random.nextInt(8)));
    }
    return motif.toString();
  }

  private BitSet someSamples() {
    BitSet ids = loaded.ids();
    if (random.nextBoolean()) {
      loaded.ids().stream().filter(_ -> random.nextBoolean()).forEach(ids::clear);
    }
    return ids;
  }

  private Filter filter(int depth) {
    var filter = Filter.newBuilder();
    switch (random.nextInt(depth == 0 ? 3 : 0, 14)) {
      case 0 -> filter.getAllBuilder().addFilters(filter(depth - 1)).addFilters(filter(depth - 1));
      case 1 -> filter.getAnyBuilder().addFilters(filter(depth - 1)).addFilters(filter(depth - 1));
      case 2 -> filter.setNot(filter(depth - 1));
      case 3 -> filter.getTextInBuilder().setField(Field.STRAND).addValues(pick(List.of("+", "-")));
      case 4 -> filter.getBetweenBuilder().setField(Field.MISMATCHES).setMin(1).setMax(2);
      case 5 -> filter.getBetweenBuilder().setField(Field.CHROM_START).setMin(100).setMax(2000);
      case 6 -> filter.setSampleIn(Dataset.toBytes(someSamples()));
      default -> filter.getTrackTestBuilder().setTrack(pick(TRACKS)).setFit(fit());
    }
    return filter.build();
  }

  private Fit fit() {
    var fit = Fit.newBuilder().setRelationValue(random.nextBoolean() ? 0 : random.nextInt(4));
    if (fit.getRelation() == Fit.Relation.NEAR) {
      fit.setDistance(pick(List.of(-1, 0, 1, 40, 900)));
    }
    return fit.setStrandsValue(random.nextInt(4) == 0 ? random.nextInt(3) : 0).build();
  }

  private <T> T pick(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
