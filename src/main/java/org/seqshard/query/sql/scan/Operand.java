package org.seqshard.query.sql.scan;

import com.google.common.math.LongMath;
import java.util.Set;

/** A value, or a set of them, that is the same for every row. Never null. */
public sealed interface Operand {
  /** A String or a Long that is part of the shape. */
  record Literal(Object value) implements Operand {}

  /** A value that each query supplies. */
  record Slot(int slot) implements Operand {}

  /** One less than an integer, unless it is the least of all. */
  record Below(Operand of) implements Operand {}

  /** The values; a single one is a set of one. */
  default Set<?> values(Bindings bindings) {
    Object value =
        switch (this) {
          case Literal literal -> literal.value();
          case Slot slot -> bindings.value(slot.slot());
          case Below(var of) -> LongMath.saturatedSubtract(of.integer(bindings), 1);
        };
    return value instanceof Set<?> set ? set : Set.of(value);
  }

  @SuppressWarnings("unchecked") // The validator has checked the operand's type.
  default Set<String> texts(Bindings bindings) {
    return (Set<String>) values(bindings);
  }

  @SuppressWarnings("unchecked") // As above.
  default Set<Long> integers(Bindings bindings) {
    return (Set<Long>) values(bindings);
  }

  default String text(Bindings bindings) {
    return texts(bindings).iterator().next();
  }

  default long integer(Bindings bindings) {
    return integers(bindings).iterator().next();
  }
}
