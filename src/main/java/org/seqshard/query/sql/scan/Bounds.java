package org.seqshard.query.sql.scan;

import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.engine.TrackHolders;
import org.seqshard.query.sql.scan.Condition.All;
import org.seqshard.query.sql.scan.Condition.Any;
import org.seqshard.query.sql.scan.Condition.AtLeast;
import org.seqshard.query.sql.scan.Condition.AtMost;
import org.seqshard.query.sql.scan.Condition.In;
import org.seqshard.query.sql.scan.Condition.Not;
import org.seqshard.query.sql.scan.Condition.Tagged;
import org.seqshard.wire.Field;

/**
 * What a condition implies about one field. Each bound holds for every row that meets the
 * condition, and is exact when the condition speaks of that field alone.
 */
public record Bounds(Bindings bindings) {
  /** The values that the field may have; null if any. */
  public @Nullable Set<String> texts(Condition condition, Field field) {
    return switch (condition) {
      case In in when in.field() == field -> in.values().texts(bindings);
      case All(var parts) ->
          parts.stream()
              .map(part -> texts(part, field))
              .filter(Objects::nonNull)
              .reduce((a, b) -> Sets.intersection(a, b).immutableCopy())
              .orElse(null);
      case Any(var parts) -> union(parts, field);
      default -> null;
    };
  }

  private @Nullable Set<String> union(List<Condition> parts, Field field) {
    Set<String> union = new LinkedHashSet<>();
    for (Condition part : parts) {
      Set<String> texts = texts(part, field);
      if (texts == null) {
        return null;
      }
      union.addAll(texts);
    }
    return union;
  }

  /** {@code Long.MAX_VALUE} if there is no bound. */
  long max(Condition condition, Field field) {
    return switch (condition) {
      case AtMost most when most.field() == field ->
          LongMath.saturatedSubtract(
              Collections.max(most.values().integers(bindings)), most.strict() ? 1 : 0);
      case All(var parts) ->
          parts.stream().mapToLong(part -> max(part, field)).min().orElse(Long.MAX_VALUE);
      case Any(var parts) ->
          parts.stream().mapToLong(part -> max(part, field)).max().orElse(Long.MIN_VALUE);
      default -> Long.MAX_VALUE;
    };
  }

  long min(AtLeast least) {
    return LongMath.saturatedAdd(
        Collections.min(least.values().integers(bindings)), least.strict() ? 1 : 0);
  }

  public BitSet samples(Condition condition) {
    if (condition instanceof Tagged(var tag)) {
      return bindings.dataset().tagged(tag.text(bindings));
    }
    if (condition instanceof Condition.Holds(var track)) {
      return TrackHolders.all(bindings.dataset().track(track.text(bindings)).choice());
    }
    if (condition instanceof In(var field, var names, _) && field == Field.SAMPLE) {
      BitSet ids = new BitSet();
      for (String name : names.texts(bindings)) {
        bindings.dataset().find(name).ifPresent(sample -> ids.set(sample.getId()));
      }
      return ids;
    }
    if (condition instanceof Any(var parts)) {
      BitSet ids = new BitSet();
      parts.forEach(part -> ids.or(samples(part)));
      return ids;
    }
    BitSet ids = bindings.dataset().allIds();
    if (condition instanceof All(var parts)) {
      parts.forEach(part -> ids.and(samples(part)));
    } else if (condition instanceof Not(var leaf) && leaf.isAboutSample()) {
      ids.andNot(samples(leaf));
    }
    return ids;
  }
}
