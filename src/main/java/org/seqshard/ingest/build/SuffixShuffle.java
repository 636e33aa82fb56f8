package org.seqshard.ingest.build;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.seqshard.index.suffix.SuffixCuts;
import org.seqshard.ingest.transfer.Parts;
import org.seqshard.wire.Bound;
import org.seqshard.wire.Order;
import org.seqshard.wire.Range;
import org.seqshard.wire.SuffixSampleTask;
import org.seqshard.wire.SuffixTask;
import org.seqshard.wire.Supply;

/** Directs the distributed sort of a build's new suffixes. */
record SuffixShuffle(Dispatch dispatch, long build, List<Supply> supplies) {
  private static final int SAMPLES_A_RANGE = 64;

  /** The bounds of up to this many ranges of equal size, from the array's start to its end. */
  List<Bound> bounds(long entries, int ranges) {
    long step = Math.max(1, entries / ((long) SAMPLES_A_RANGE * ranges));
    List<Bound> samples = new ArrayList<>();
    dispatch
        .run(supplies.stream().map(supply -> sample(supply, step)).toList())
        .forEach(result -> samples.addAll(result.getSamplesList()));
    List<Bound> bounds = new ArrayList<>(List.of(SuffixCuts.START));
    bounds.addAll(SuffixCuts.cuts(samples, ranges));
    bounds.add(SuffixCuts.END);
    return bounds;
  }

  private Order sample(Supply supply, long step) {
    var task = SuffixSampleTask.newBuilder().setBuild(build).setStep(step);
    return Order.newBuilder()
        .setNode(supply.getNode())
        .setSampleSuffixes(task.addAllFiles(supply.getFilesList()))
        .build();
  }

  /** Makes a run for each of the ranges that has new entries. */
  List<BuiltFiles> sort(Map<String, List<Range>> byBuilder) {
    return new Shuffle(dispatch, byBuilder)
        .run(supplies, merge(true), merge(false)).stream()
            .flatMap(done -> done.made().stream())
            .toList();
  }

  private Shuffle.Step merge(boolean relay) {
    return (ranges, from) ->
        Order.newBuilder()
            .setMergeSuffixes(
                SuffixTask.newBuilder()
                    .setBuild(build)
                    .setRelay(relay)
                    .addAllRanges(Parts.boundsOf(ranges))
                    .addAllSupplies(from));
  }
}
