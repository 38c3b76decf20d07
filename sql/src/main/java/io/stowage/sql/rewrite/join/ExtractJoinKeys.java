package io.stowage.sql.rewrite.join;

import static io.stowage.model.expr.ScalarFunction.CASE;
import static io.stowage.model.expr.ScalarFunction.EQUAL;
import static io.stowage.model.expr.ScalarFunction.NOT_DISTINCT;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.CorrelatedComparison;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.sql.rewrite.draft.DraftPlan;
import io.stowage.sql.rewrite.draft.FreshColumnIdAllocator;
import io.stowage.sql.rewrite.scalar.ColumnIdSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Turns equalities between a join's inputs into join keys. Expressions in them are computed below
 * the join.
 *
 * <p>A key is computed for every row of its input. So an equality that can raise an error, such as
 * {@code a.id = CAST(b.ref AS BIGINT)}, becomes a key only if the join would otherwise have none,
 * and only if it is the join's first condition.
 */
public final class ExtractJoinKeys {
  private final FreshColumnIdAllocator fresh;

  public ExtractJoinKeys(FreshColumnIdAllocator fresh) {
    this.fresh = fresh;
  }

  public DraftPlan apply(DraftPlan node) {
    if (node.operator() instanceof Join join) {
      return fromResidual(join, node);
    }
    if (node.operator() instanceof Filter filter) {
      List<Expr> conjuncts = filter.condition().conjuncts();
      return atCrossJoin(
              conjuncts.getFirst(),
              node.input(),
              join ->
                  Equality.between(join, conjuncts.getFirst())
                      .map(
                          equality -> keyed(JoinKind.INNER, List.of(equality), Literal.TRUE, join)))
          .map(keyed -> apply(keyed.filtered(conjuncts.subList(1, conjuncts.size()))))
          .or(() -> withBoundComputedBelow(conjuncts, node.input()))
          .orElse(node);
    }
    return node;
  }

  private DraftPlan fromResidual(Join join, DraftPlan node) {
    List<Expr> conjuncts = join.residual().conjuncts();
    List<Equality> equalities = new ArrayList<>();
    List<Expr> residual = new ArrayList<>();
    for (Expr conjunct : conjuncts) {
      Equality.between(node, conjunct)
          .filter(_ -> RuntimeErrorRisk.of(conjunct) != RuntimeErrorRisk.ERROR)
          .ifPresentOrElse(equalities::add, () -> residual.add(conjunct));
    }
    if (equalities.isEmpty() && !conjuncts.isEmpty()) {
      Equality.between(node, conjuncts.getFirst()).ifPresent(equalities::add);
      residual.subList(0, equalities.size()).clear();
    }
    return equalities.isEmpty() ? node : keyed(join.kind(), equalities, Expr.and(residual), node);
  }

  /**
   * Likewise for {@code CAST(a.code AS INTEGER) BETWEEN b.low AND b.high}. Once the cast is a
   * column, the bounds cannot fail, and so they move into the join, which searches for them.
   */
  private Optional<DraftPlan> withBoundComputedBelow(List<Expr> conjuncts, DraftPlan input) {
    Map<Expr, Column> columns = new HashMap<>();
    BiFunction<Expr, DraftPlan, DraftPlan> computing =
        (value, side) -> {
          List<Assignment> computed = new ArrayList<>();
          columns.put(value, columnFor(value, computed));
          return side.extended(computed);
        };
    return atCrossJoin(
            conjuncts.getFirst(),
            input,
            join ->
                CorrelatedComparison.of(conjuncts.getFirst(), join.input().visible()::contains)
                    .filter(bound -> bound.isBound() && bound.readsBothRows())
                    .map(
                        bound ->
                            DraftPlan.of(
                                join.operator(),
                                List.of(
                                    computing.apply(bound.inner(), join.input(JoinSide.LEFT)),
                                    computing.apply(bound.outer(), join.input(JoinSide.RIGHT))))))
        .map(
            joined ->
                joined.filtered(conjuncts.stream().map(one -> one.replacing(columns)).toList()));
  }

  /** Changes the join at which a conjunct's columns meet, if that has no condition yet. */
  private static Optional<DraftPlan> atCrossJoin(
      Expr conjunct, DraftPlan node, Function<DraftPlan, Optional<DraftPlan>> change) {
    if (!(node.operator() instanceof Join join) || join.kind() != JoinKind.INNER) {
      return Optional.empty();
    }
    Optional<JoinSide> side = node.sideWith(List.of(conjunct));
    if (side.isPresent()) {
      return atCrossJoin(conjunct, node.input(side.get()), change)
          .map(keyed -> node.withInput(side.get(), keyed));
    }
    return join.keys().isEmpty() && join.residual().equals(Literal.TRUE)
        ? change.apply(node)
        : Optional.empty();
  }

  private DraftPlan keyed(JoinKind kind, List<Equality> equalities, Expr residual, DraftPlan node) {
    List<Assignment> left = new ArrayList<>();
    List<Assignment> right = new ArrayList<>();
    List<Join.Key> keys = new ArrayList<>();
    for (Equality equality : equalities) {
      keys.add(
          new Join.Key(
              columnFor(guarded(equality.left(), residual, node.input(JoinSide.LEFT)), left),
              columnFor(guarded(equality.right(), residual, node.input(JoinSide.RIGHT)), right),
              equality.nullSafe()));
    }
    List<DraftPlan> inputs =
        List.of(
            node.input(JoinSide.LEFT).extended(left), node.input(JoinSide.RIGHT).extended(right));
    return DraftPlan.join(kind, keys, residual, inputs);
  }

  /**
   * An outer join cannot drop the rows that fail a condition on their own side. They match nothing,
   * so a key that can fail is not computed for them.
   */
  private static Expr guarded(Expr key, Expr residual, DraftPlan input) {
    List<Expr> guards =
        residual.conjuncts().stream()
            .filter(
                conjunct ->
                    input.visible().covers(conjunct) && !RuntimeErrorRisk.of(conjunct).matters())
            .toList();
    return guards.isEmpty() || !RuntimeErrorRisk.of(key).matters()
        ? key
        : FunctionCall.of(CASE, key.type(), Expr.and(guards), key, Literal.nullOf(key.type()));
  }

  private Column columnFor(Expr value, List<Assignment> computed) {
    if (value instanceof Column column) {
      return column;
    }
    computed.add(new Assignment(fresh.next("key", value.type()), value));
    return computed.getLast().column();
  }

  private record Equality(Expr left, Expr right, boolean nullSafe) {
    static Optional<Equality> between(DraftPlan join, Expr conjunct) {
      if (conjunct instanceof FunctionCall call
          && (call.function() == EQUAL || call.function() == NOT_DISTINCT)) {
        for (JoinSide first : JoinSide.values()) {
          List<Expr> sides = first.pair(call.argument(0), call.argument(1));
          if (isFrom(join, JoinSide.LEFT, sides) && isFrom(join, JoinSide.RIGHT, sides)) {
            return Optional.of(
                new Equality(sides.getFirst(), sides.getLast(), call.function() == NOT_DISTINCT));
          }
        }
      }
      return Optional.empty();
    }

    private static boolean isFrom(DraftPlan join, JoinSide side, List<Expr> sides) {
      ColumnIdSet visible = join.input(side).visible();
      return visible.covers(side.of(sides)) && visible.touches(side.of(sides));
    }
  }
}
