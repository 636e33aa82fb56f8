package org.seqshard.query.sql.run;

import java.util.Comparator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** {@code min} and {@code max} of maps, whatever the order of their entries. */
public final class ExtremeMap {
  /** Equal maps may print differently, and the order of the rows must not choose among them. */
  private static final Comparator<Object> ASCENDING =
      Comparator.comparing(Texts::orderOfCollection).thenComparing(Object::toString);

  private final Comparator<Object> order;
  private @Nullable Map<?, ?> kept;

  private ExtremeMap(Comparator<Object> order) {
    this.order = order;
  }

  /** Keeps the map that comes first in the order. */
  public abstract static class First {
    public static ExtremeMap add(ExtremeMap group, Map<?, ?> map) {
      if (group.kept == null || group.order.compare(map, group.kept) < 0) {
        group.kept = map;
      }
      return group;
    }

    public static @Nullable Map<?, ?> result(ExtremeMap group) {
      return group.kept;
    }
  }

  /** {@code min}. */
  public static final class LeastMap extends First {
    public static ExtremeMap init() {
      return new ExtremeMap(ASCENDING);
    }
  }

  /** {@code max}. */
  public static final class GreatestMap extends First {
    public static ExtremeMap init() {
      return new ExtremeMap(ASCENDING.reversed());
    }
  }
}
