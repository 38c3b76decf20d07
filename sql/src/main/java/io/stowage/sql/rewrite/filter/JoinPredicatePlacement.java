package io.stowage.sql.rewrite.filter;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.sql.rewrite.draft.DraftPlan;
import io.stowage.sql.rewrite.scalar.ImpliedPredicates;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides where to test each conjunct of a join's condition, and of the filters above the join: in
 * an input, in the join, or above it. If a conjunct cannot be pushed down, each input is still
 * filtered by whatever the conjunct implies about that input. A conjunct that can raise an error is
 * never evaluated for rows without a match, and is kept above an inner join, because the optimizer
 * may reorder those.
 *
 * <p>A conjunct that can only overflow is pushed into an input or made a key, unless the join has
 * null-safe keys. Such a join may pair two copies of a subquery's outer values, and the subquery's
 * WHERE may have been tested on the other copy only.
 */
final class JoinPredicatePlacement {
  private final JoinKind kind;
  private final DraftPlan node;
  private final boolean pairsDomains;
  private final List<Set<Expr>> inputs = List.of(new LinkedHashSet<>(), new LinkedHashSet<>());
  private final Set<Expr> residual = new LinkedHashSet<>();
  private final Set<Expr> above = new LinkedHashSet<>();

  JoinPredicatePlacement(Join join, DraftPlan node, List<Expr> pending) {
    this.kind = join.kind();
    this.node = node;
    this.pairsDomains = mayPairDomains(join, pending);
    join.residual().conjuncts().forEach(kind == JoinKind.INNER ? this::placeInner : this::placeOwn);
    pending.forEach(kind == JoinKind.INNER ? this::placeInner : this::placeFromAbove);
    for (JoinSide side : JoinSide.values()) {
      side.other().of(inputs).addAll(InferTransitivePredicates.across(join, side, side.of(inputs)));
    }
  }

  List<Expr> into(JoinSide side) {
    return List.copyOf(side.of(inputs));
  }

  Expr residual() {
    return Expr.and(List.copyOf(residual));
  }

  List<Expr> above() {
    return List.copyOf(above);
  }

  private void placeInner(Expr conjunct) {
    RuntimeErrorRisk tolerated =
        pairsDomains ? RuntimeErrorRisk.NEGLIGIBLE : RuntimeErrorRisk.OVERFLOW;
    boolean safe = RuntimeErrorRisk.of(conjunct).compareTo(tolerated) <= 0;
    place(conjunct, safe, _ -> true, safe ? residual : above);
  }

  /**
   * Whether this may be a join with a decorrelated subquery's domain, the distinct values of its
   * outer columns. A domain is computed by an aggregate, and may be a shared subplan.
   */
  private boolean mayPairDomains(Join join, List<Expr> pending) {
    boolean nullSafe =
        join.keys().stream().anyMatch(Join.Key::nullSafe)
            || Stream.concat(join.residual().conjuncts().stream(), pending.stream())
                .anyMatch(this::isNullSafeKey);
    return nullSafe
        && node.containsOperator(
            operator -> operator instanceof Aggregate || operator instanceof MaterializedScan);
  }

  private boolean isNullSafeKey(Expr conjunct) {
    return conjunct instanceof FunctionCall call
        && call.function() == ScalarFunction.NOT_DISTINCT
        && Stream.of(JoinSide.values()).noneMatch(side -> node.input(side).visible().covers(call))
        && !RuntimeErrorRisk.of(call).matters();
  }

  private void placeOwn(Expr conjunct) {
    place(
        conjunct,
        RuntimeErrorRisk.of(conjunct) != RuntimeErrorRisk.ERROR,
        side -> !kind.keepsUnmatched(side),
        residual);
  }

  private void placeFromAbove(Expr conjunct) {
    boolean seesSameRows = kind == JoinKind.LEFT && above.isEmpty();
    boolean safe = seesSameRows || RuntimeErrorRisk.of(conjunct) != RuntimeErrorRisk.ERROR;
    place(conjunct, safe, side -> side == JoinSide.LEFT && !kind.pads(side), above);
  }

  private void place(Expr conjunct, boolean safe, Predicate<JoinSide> open, Set<Expr> otherwise) {
    for (JoinSide side : JoinSide.values()) {
      if (safe && open.test(side) && node.input(side).visible().covers(conjunct)) {
        side.of(inputs).add(conjunct);
        return;
      }
    }
    otherwise.add(conjunct);
    for (JoinSide side : JoinSide.values()) {
      if (open.test(side)) {
        side.of(inputs)
            .addAll(ImpliedPredicates.on(node.input(side).visible(), conjunct).conjuncts());
      }
    }
  }
}
