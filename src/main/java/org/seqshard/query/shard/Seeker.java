package org.seqshard.query.shard;

import com.carrotsearch.hppc.LongArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.seqshard.common.Cancellation;
import org.seqshard.common.WorkMemory;
import org.seqshard.index.dna.Pattern;
import org.seqshard.index.suffix.Found;
import org.seqshard.index.suffix.SuffixRange;
import org.seqshard.wire.SeekWork;
import org.seqshard.wire.ShardReply;

/** Runs one request's look-ups in suffix ranges. Thread-safe. */
final class Seeker {
  private final List<Pattern> patterns;
  private final long maxCandidates;
  private final Cancellation cancellation;
  private final LongArrayList found = new LongArrayList();
  private final LongConsumer takeForReply = WorkMemory.taker();
  private volatile boolean overflow;

  Seeker(SeekWork work, int ranges, Cancellation cancellation) {
    this.patterns = Pattern.of(work.getSource());
    this.maxCandidates =
        Math.min((long) work.getMaxRangeCandidates() * ranges, CandidateCodec.MAX_CANDIDATES);
    this.cancellation = cancellation;
  }

  void seek(List<Target> targets) {
    var candidates = new Found(maxCandidates);
    try {
      for (int i = 0; i < targets.size() && !overflow; i++) {
        Target target = targets.get(i);
        long[] lookups = LongBytes.unpack(target.read().getItems());
        SuffixRange suffixes = target.range().suffixes(lookups.length);
        WorkMemory.passing(
            () ->
                suffixes.seek(
                    lookups, pattern -> patterns.get(pattern).probe(), cancellation, candidates));
      }
      keep(candidates.distinct());
    } catch (Found.Overflow tooMany) {
      overflow = true;
    }
  }

  private synchronized void keep(long[] candidates) {
    overflow |= found.size() + candidates.length > maxCandidates;
    if (!overflow) {
      takeForReply.accept(3L * candidates.length * Long.BYTES);
      found.add(candidates);
    }
  }

  synchronized ShardReply.Builder answer() {
    var reply = ShardReply.newBuilder();
    if (overflow) {
      return reply.setOverflow(true);
    }
    long[] distinct = Found.distinct(found);
    return reply.setCandidates(CandidateCodec.pack(distinct, 0, distinct.length));
  }
}
