package io.stowage.sql.rewrite.filter;

import io.stowage.model.expr.Call;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.Side;
import io.stowage.sql.rewrite.draft.Node;
import io.stowage.sql.rewrite.scalar.Implications;
import io.stowage.sql.rewrite.scalar.Risk;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Sorts a join's own conjuncts, and those that come from above, into where they are tested. One
 * that stays still tells each input what it implies there. One that can raise an error is not shown
 * rows without a match, and is kept out of an inner join, which the optimizer may reorder.
 *
 * <p>One that can merely overflow does go to an input or a key, unless the join has null-safe keys.
 * Such a join may pair two copies of a subquery's outer values, and the subquery's WHERE may have
 * been tested on the other copy only.
 */
final class JoinConditions {
  private final JoinKind kind;
  private final Node node;
  private final boolean pairsDomains;
  private final List<Set<Expr>> inputs = List.of(new LinkedHashSet<>(), new LinkedHashSet<>());
  private final Set<Expr> residual = new LinkedHashSet<>();
  private final Set<Expr> above = new LinkedHashSet<>();

  JoinConditions(Join join, Node node, List<Expr> pending) {
    this.kind = join.kind();
    this.node = node;
    this.pairsDomains = mayPairDomains(join, pending);
    join.residual().conjuncts().forEach(kind == JoinKind.INNER ? this::placeInner : this::placeOwn);
    pending.forEach(kind == JoinKind.INNER ? this::placeInner : this::placeFromAbove);
    for (Side side : Side.values()) {
      side.other().of(inputs).addAll(CarryComparisons.across(join, side, side.of(inputs)));
    }
  }

  List<Expr> into(Side side) {
    return List.copyOf(side.of(inputs));
  }

  Expr residual() {
    return Expr.and(List.copyOf(residual));
  }

  List<Expr> above() {
    return List.copyOf(above);
  }

  private void placeInner(Expr conjunct) {
    Risk tolerated = pairsDomains ? Risk.NONE : Risk.OVERFLOW;
    boolean safe = Risk.of(conjunct).compareTo(tolerated) <= 0;
    place(conjunct, safe, _ -> true, safe ? residual : above);
  }

  /** A domain is the distinct values of some columns, and may be shared. */
  private boolean mayPairDomains(Join join, List<Expr> pending) {
    boolean nullSafe =
        join.keys().stream().anyMatch(Join.Key::nullSafe)
            || Stream.concat(join.residual().conjuncts().stream(), pending.stream())
                .anyMatch(this::isNullSafeKey);
    return nullSafe
        && node.has(operator -> operator instanceof Aggregate || operator instanceof HeldScan);
  }

  private boolean isNullSafeKey(Expr conjunct) {
    return conjunct instanceof Call call
        && call.function() == ScalarFunction.NOT_DISTINCT
        && Stream.of(Side.values()).noneMatch(side -> node.input(side).visible().covers(call))
        && Risk.of(call) == Risk.NONE;
  }

  private void placeOwn(Expr conjunct) {
    place(conjunct, Risk.of(conjunct) != Risk.ERROR, side -> !kind.keepsUnmatched(side), residual);
  }

  private void placeFromAbove(Expr conjunct) {
    boolean seesSameRows = kind == JoinKind.LEFT && above.isEmpty();
    boolean safe = seesSameRows || Risk.of(conjunct) != Risk.ERROR;
    place(conjunct, safe, side -> side == Side.LEFT && !kind.pads(side), above);
  }

  private void place(Expr conjunct, boolean safe, Predicate<Side> open, Set<Expr> otherwise) {
    for (Side side : Side.values()) {
      if (safe && open.test(side) && node.input(side).visible().covers(conjunct)) {
        side.of(inputs).add(conjunct);
        return;
      }
    }
    otherwise.add(conjunct);
    for (Side side : Side.values()) {
      if (open.test(side)) {
        side.of(inputs).addAll(Implications.on(node.input(side).visible(), conjunct).conjuncts());
      }
    }
  }
}
