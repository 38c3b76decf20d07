package io.stowage.sql.rewrite.filter;

import io.stowage.model.expr.Expr;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Unnest;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.sql.rewrite.draft.DraftPlan;
import io.stowage.sql.rewrite.scalar.ComparisonSimplifier;
import io.stowage.sql.rewrite.scalar.ExpressionSimplifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Infers predicates across join keys. If one input of a join satisfies {@code a < 5} and the join
 * has the key {@code a = b}, the other input is filtered by {@code b < 5}. This rule only adds the
 * filter to that input, and {@link PushDownFilters} then pushes it down.
 */
public final class InferTransitivePredicates {
  private InferTransitivePredicates() {}

  public static DraftPlan apply(DraftPlan root) {
    return carry(root, new ArrayList<>());
  }

  /**
   * The filters for the other input that follow from the comparisons that hold for the input {@code
   * from}.
   */
  static List<Expr> across(Join join, JoinSide from, Collection<Expr> holding) {
    List<Expr> carried = new ArrayList<>();
    if (join.kind().keepsUnmatched(from.other())) {
      return carried;
    }
    for (Expr condition : holding) {
      for (Join.Key key : join.keys()) {
        if (ComparisonSimplifier.subjectOf(condition).filter(key.on(from)::equals).isPresent()) {
          carried.add(
              ExpressionSimplifier.condition(condition.substitute(_ -> key.on(from.other()))));
        }
      }
    }
    return carried;
  }

  /** Adds to {@code holding} the comparisons that are true of every row that the node returns. */
  private static DraftPlan carry(DraftPlan node, List<Expr> holding) {
    switch (node.operator()) {
      case Join join -> {
        return carryAcross(join, node, holding);
      }
      case Scan scan -> addComparisons(scan.filter(), holding);
      case Filter filter -> addComparisons(filter.condition(), holding);
      case MaterializedScan _,
          Values _,
          GenerateSeries _,
          RecursiveRows _,
          Project _,
          Expand _,
          Unnest _,
          Aggregate _,
          Window _,
          Limit _,
          UnionAll _,
          ResultSink _,
          LogicalWrite _ -> {}
    }
    return node.mapInputs(input -> carry(input, holding));
  }

  private static DraftPlan carryAcross(Join join, DraftPlan node, List<Expr> holding) {
    List<List<Expr>> sides = List.of(new ArrayList<>(), new ArrayList<>());
    List<DraftPlan> inputs = new ArrayList<>();
    for (JoinSide side : JoinSide.values()) {
      inputs.add(carry(node.input(side), side.of(sides)));
    }
    List<DraftPlan> filtered = new ArrayList<>();
    for (JoinSide side : JoinSide.values()) {
      Set<Expr> inferred = new LinkedHashSet<>(across(join, side.other(), side.other().of(sides)));
      side.of(sides).forEach(inferred::remove);
      filtered.add(side.of(inputs).filtered(List.copyOf(inferred)));
      if (!join.kind().pads(side)) {
        holding.addAll(side.of(sides));
        holding.addAll(inferred);
      }
    }
    return DraftPlan.of(join, filtered);
  }

  private static void addComparisons(Expr condition, List<Expr> holding) {
    condition.conjuncts().stream()
        .filter(one -> ComparisonSimplifier.subjectOf(one).isPresent())
        .forEach(holding::add);
  }
}
