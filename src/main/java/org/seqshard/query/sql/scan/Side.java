package org.seqshard.query.sql.scan;

import com.google.common.collect.ImmutableList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@code matches} or of {@code regions} that meet all the conditions.
 *
 * @param place tells apart the places where the query names {@code matches}
 * @param inexact whether the query has a condition on mismatches, which must then bound them
 */
public record Side(
    boolean matches,
    int place,
    List<Condition> conditions,
    boolean inexact,
    @Nullable Operand pam3,
    @Nullable Operand pam5) {

  static Side whole(boolean matches) {
    return new Side(matches, 0, List.of(), false, null, null);
  }

  public Side where(Condition condition) {
    if (condition instanceof Condition.All(var parts)) {
      Side side = this;
      for (Condition part : parts) {
        side = side.where(part);
      }
      return side;
    }
    if (conditions.contains(condition)) {
      return this;
    }
    var all = ImmutableList.<Condition>builder().addAll(conditions).add(condition).build();
    return new Side(matches, place, all, inexact, pam3, pam5);
  }

  public Side at(int named) {
    return new Side(matches, named, conditions, inexact, pam3, pam5);
  }

  public Side asInexact() {
    return new Side(matches, place, conditions, true, pam3, pam5);
  }

  public Side withPam3(Operand pam) {
    return new Side(matches, place, conditions, inexact, pam, pam5);
  }

  public Side withPam5(Operand pam) {
    return new Side(matches, place, conditions, inexact, pam3, pam);
  }
}
