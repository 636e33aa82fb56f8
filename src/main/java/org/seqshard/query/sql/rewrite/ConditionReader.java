package org.seqshard.query.sql.rewrite;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlKind;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.columns.ColumnType;
import org.seqshard.query.sql.language.Functions;
import org.seqshard.query.sql.language.LocusCall;
import org.seqshard.query.sql.scan.Condition;
import org.seqshard.query.sql.scan.FitSpec;
import org.seqshard.query.sql.scan.Operand;
import org.seqshard.query.sql.scan.ScanColumn;
import org.seqshard.query.sql.scan.Types;
import org.seqshard.wire.Field;
import org.seqshard.wire.Fit;

/**
 * Translates an expression on the columns of one side of a scan into a condition that it implies.
 */
final class ConditionReader {
  private static final Set<Field> LISTABLE =
      Set.of(
          Field.SAMPLE,
          Field.MOTIF,
          Field.CHROM,
          Field.STRAND,
          Field.TRACK,
          Field.NAME,
          Field.TYPE);

  private final ScanView view;
  private final Slots slots;
  private boolean exact = true;

  ConditionReader(ScanView view, Slots slots) {
    this.view = view;
    this.slots = slots;
  }

  /** Whether all that was read so far says no more than its translation. */
  boolean exact() {
    return exact;
  }

  /** A condition that holds wherever the expression has the wanted value, and so is not null. */
  Condition read(RexNode expression, boolean wanted) {
    if (expression instanceof RexLiteral literal) {
      return Boolean.valueOf(wanted).equals(literal.getValueAs(Boolean.class))
          ? Condition.All.ALWAYS
          : new Condition.Any(List.of());
    }
    if (!(expression instanceof RexCall call)) {
      return unknown();
    }
    List<RexNode> operands = call.getOperands();
    return switch (call.getKind()) {
      case AND, OR ->
          combine(
              call.isA(SqlKind.AND) == wanted,
              operands.stream().map(o -> read(o, wanted)).toList());
      case NOT -> read(operands.getFirst(), !wanted);
      case IS_TRUE, IS_NOT_TRUE -> readTruth(call, call.isA(SqlKind.IS_TRUE) == wanted);
      case IS_NULL, IS_NOT_NULL -> readHeld(call, call.isA(SqlKind.IS_NOT_NULL) == wanted);
      case EQUALS,
          NOT_EQUALS,
          LESS_THAN,
          LESS_THAN_OR_EQUAL,
          GREATER_THAN,
          GREATER_THAN_OR_EQUAL -> {
        SqlKind kind = wanted ? call.getKind() : call.getKind().negateNullSafe();
        yield field(operands.get(0)) != null || distanceTo(operands.get(0)) != null
            ? compare(operands.get(0), kind, operands.get(1), true)
            : compare(operands.get(1), kind.reverse(), operands.get(0), true);
      }
      default -> readFunction(call, wanted);
    };
  }

  private Condition readTruth(RexCall call, boolean isTrue) {
    Condition test = trackTest(call.getOperands().getFirst());
    return test == null ? unknown() : signed(test, isTrue);
  }

  /** What Calcite makes of a track predicate that is, or is not, null. */
  private Condition readHeld(RexCall call, boolean isHeld) {
    Operand track =
        call.getOperands().getFirst() instanceof RexCall held
                && held.getOperator().equals(Functions.HELD_TRACK)
                && view.column(held.getOperands().getFirst()) instanceof ScanColumn.Locus
            ? slots.operand(held.getOperands().get(1))
            : null;
    return track == null ? unknown() : signed(new Condition.Holds(track), isHeld);
  }

  private Condition readFunction(RexCall call, boolean wanted) {
    List<RexNode> operands = call.getOperands();
    if (call.getOperator().equals(Functions.IN_SET)) {
      if (!Types.isText(operands.getFirst().getType())) {
        // A list of integers is read as the range that it spans.
        exact = false;
        if (!wanted) {
          return unknown();
        }
      }
      return compare(
          operands.get(0), wanted ? SqlKind.EQUALS : SqlKind.NOT_EQUALS, operands.get(1), false);
    }
    if (call.getOperator().equals(Functions.TAGGED) && field(operands.getFirst()) == Field.SAMPLE) {
      List<Condition> tags = new ArrayList<>();
      for (RexNode operand : operands.subList(1, operands.size())) {
        Operand tag = slots.operand(operand);
        tags.add(tag == null ? unknown() : signed(new Condition.Tagged(tag), wanted));
      }
      return combine(wanted, tags);
    }
    Condition.TrackTest test = trackTest(call);
    return test == null ? unknown() : test.is(wanted);
  }

  /** Null unless the expression tests the scanned row's own locus against a fixed track. */
  Condition.@Nullable TrackTest trackTest(RexNode expression) {
    LocusCall call = LocusCall.of(expression);
    if (call == null || !call.hasTrack()) {
      return null;
    }
    Operand track = slots.operand(call.b());
    FitSpec fit = fit(call);
    return track == null || fit == null ? null : new Condition.TrackTest(track, fit);
  }

  /**
   * Null unless the call is a predicate on scanned loci, with their own strands and a fixed
   * distance.
   */
  @Nullable FitSpec fit(LocusCall call) {
    Operand distance =
        call.distance() == null ? new Operand.Literal(0L) : slots.operand(call.distance());
    return call.relation() == null || distance == null || !readsOwnLoci(call)
        ? null
        : new FitSpec(call.relation(), distance, call.strands());
  }

  private boolean readsOwnLoci(LocusCall call) {
    List<RexNode> loci = call.hasTrack() ? List.of(call.a()) : List.of(call.a(), call.b());
    for (int i = 0; i < loci.size(); i++) {
      if (!(view.column(loci.get(i)) instanceof ScanColumn.Locus(boolean right))
          || !(call.strandOperands().isEmpty()
              || new ScanColumn.Plain(Field.STRAND, right)
                  .equals(view.column(call.strandOperands().get(i))))) {
        return false;
      }
    }
    return true;
  }

  /**
   * The test that a fixed track has a nearest region, if the expression asks about that region for
   * the scanned row's own locus.
   */
  Condition.@Nullable TrackTest hasNearest(RexNode expression) {
    LocusCall call = LocusCall.of(expression);
    if (call == null || call.relation() != null || !call.hasTrack() || !readsOwnLoci(call)) {
      return null;
    }
    Operand track = slots.operand(call.b());
    return track == null ? null : new Condition.TrackTest(track, FitSpec.anywhere(call.strands()));
  }

  private Condition.@Nullable TrackTest distanceTo(RexNode expression) {
    return expression instanceof RexCall call && call.getOperator().equals(Functions.DISTANCE)
        ? hasNearest(call)
        : null;
  }

  /** A bound on the distance to a track says within which gaps some region lies. */
  private Condition compareDistance(Condition.TrackTest exists, SqlKind kind, Operand bases) {
    Condition within = within(exists, bases);
    Condition nearer = within(exists, new Operand.Below(bases));
    return switch (kind) {
      case LESS_THAN_OR_EQUAL -> within;
      case LESS_THAN -> nearer;
      case EQUALS -> new Condition.All(List.of(within, new Condition.Not(nearer)));
      case GREATER_THAN -> new Condition.All(List.of(new Condition.Not(within), exists));
      case GREATER_THAN_OR_EQUAL -> new Condition.All(List.of(new Condition.Not(nearer), exists));
      default -> unknown();
    };
  }

  private static Condition within(Condition.TrackTest test, Operand bases) {
    return new Condition.TrackTest(
        test.track(), new FitSpec(Fit.Relation.NEAR, bases, test.fit().strands()));
  }

  private Condition compare(RexNode column, SqlKind kind, RexNode value, boolean single) {
    Condition.TrackTest exists = single ? distanceTo(column) : null;
    Operand bases = exists == null ? null : slots.operand(value);
    if (exists != null && bases != null) {
      return compareDistance(exists, kind, bases);
    }
    Field field = field(column);
    Operand operand = field == null ? null : slots.operand(value);
    if (field == null || operand == null) {
      return unknown();
    }
    var scanned = new ScanColumn.Plain(field, false);
    if (scanned.type() == ColumnType.INTEGER) {
      var atMost = new Condition.AtMost(field, operand, kind == SqlKind.LESS_THAN);
      var atLeast = new Condition.AtLeast(field, operand, kind == SqlKind.GREATER_THAN);
      return switch (kind) {
        case LESS_THAN, LESS_THAN_OR_EQUAL -> atMost;
        case GREATER_THAN, GREATER_THAN_OR_EQUAL -> atLeast;
        case EQUALS -> new Condition.All(List.of(atLeast, atMost));
        default -> unknown();
      };
    }
    boolean negatable = field != Field.MOTIF && !scanned.nullable();
    return LISTABLE.contains(field)
            && (kind == SqlKind.EQUALS || (kind == SqlKind.NOT_EQUALS && negatable))
        ? signed(new Condition.In(field, operand, single), kind == SqlKind.EQUALS)
        : unknown();
  }

  /** The field that the expression reads or, for {@code chrom_end - chrom_start}, amounts to. */
  @Nullable Field field(RexNode expression) {
    if (expression instanceof RexCall minus
        && minus.isA(SqlKind.MINUS)
        && view.column(minus.getOperands().get(0)) instanceof ScanColumn.Plain(var field, var right)
        && field == Field.CHROM_END
        && new ScanColumn.Plain(Field.CHROM_START, right)
            .equals(view.column(minus.getOperands().get(1)))) {
      return Field.LENGTH;
    }
    return view.column(expression) instanceof ScanColumn.Plain plain ? plain.field() : null;
  }

  private static Condition signed(Condition leaf, boolean wanted) {
    return wanted ? leaf : new Condition.Not(leaf);
  }

  static Condition combine(boolean all, List<Condition> parts) {
    if (!all) {
      return parts.contains(Condition.All.ALWAYS)
          ? Condition.All.ALWAYS
          : single(parts, new Condition.Any(parts));
    }
    List<Condition> needed =
        parts.stream().filter(part -> !part.equals(Condition.All.ALWAYS)).toList();
    return single(needed, new Condition.All(needed));
  }

  private static Condition single(List<Condition> parts, Condition combined) {
    return parts.size() == 1 ? parts.getFirst() : combined;
  }

  private Condition unknown() {
    exact = false;
    return Condition.All.ALWAYS;
  }
}
