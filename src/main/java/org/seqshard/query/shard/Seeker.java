package org.seqshard.query.shard;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.seqshard.common.Cancellation;
import org.seqshard.common.WorkMemory;
import org.seqshard.index.dna.Pattern;
import org.seqshard.index.dna.Probe;
import org.seqshard.wire.SeekWork;
import org.seqshard.wire.ShardReply;

/** Runs one request's look-ups in suffix ranges. Thread-safe. */
final class Seeker {
  private static final class Overflow extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Probe[] probes;
  private final long maxCandidates;
  private final Cancellation cancellation;
  private final LongArrayList found = new LongArrayList();
  private final LongConsumer takeForReply = WorkMemory.taker();
  private volatile boolean overflow;

  Seeker(SeekWork work, int ranges, Cancellation cancellation) {
    this.probes = Pattern.of(work.getSource()).stream().map(Pattern::probe).toArray(Probe[]::new);
    this.maxCandidates = (long) work.getMaxRangeCandidates() * ranges;
    this.cancellation = cancellation;
  }

  void seek(List<Target> targets) {
    var candidates = new LongArrayList();
    try {
      for (int i = 0; i < targets.size() && !overflow; i++) {
        Target target = targets.get(i);
        target
            .range()
            .suffixes()
            .seek(
                LongBytes.unpack(target.read().getItems()),
                pattern -> probes[pattern],
                cancellation,
                candidate -> {
                  if (candidates.size() == maxCandidates) {
                    throw new Overflow();
                  }
                  if (candidates.size() == candidates.buffer.length) {
                    WorkMemory.take((long) candidates.size() * Long.BYTES);
                  }
                  candidates.add(candidate);
                });
      }
      keep(candidates);
    } catch (Overflow tooMany) {
      overflow = true;
    }
  }

  private synchronized void keep(LongArrayList candidates) {
    if (found.size() + candidates.size() > maxCandidates) {
      throw new Overflow();
    }
    takeForReply.accept(2L * candidates.size() * Long.BYTES);
    found.add(candidates.buffer, 0, candidates.size());
  }

  synchronized ShardReply.Builder answer() {
    var reply = ShardReply.newBuilder();
    if (overflow) {
      return reply.setOverflow(true);
    }
    Arrays.sort(found.buffer, 0, found.size());
    return reply.setCandidates(CandidateCodec.pack(found.buffer, 0, found.size()));
  }
}
