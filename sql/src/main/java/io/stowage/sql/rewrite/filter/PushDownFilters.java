package io.stowage.sql.rewrite.filter;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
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
import io.stowage.sql.rewrite.draft.ColumnRenaming;
import io.stowage.sql.rewrite.draft.DraftPlan;
import io.stowage.sql.rewrite.scalar.ColumnIdSet;
import io.stowage.sql.rewrite.scalar.ComparisonSimplifier;
import io.stowage.sql.rewrite.scalar.ExpressionSimplifier;
import io.stowage.sql.rewrite.scalar.ImpliedPredicates;
import io.stowage.sql.rewrite.scalar.ProjectionInliner;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Pushes each conjunct of a filter as far down as it can go, into {@code Scan.filter} if possible.
 * A conjunct that can raise an error never moves past another, which might be there to prevent that
 * error. Where conjuncts meet, those that cannot fail are tested first, because such a guard may
 * have been inferred from the other side of a join.
 */
public final class PushDownFilters {
  private PushDownFilters() {}

  public static DraftPlan apply(DraftPlan root) {
    return push(List.of(), root);
  }

  private static DraftPlan push(List<Expr> pending, DraftPlan node) {
    if (pending.contains(Literal.FALSE)) {
      return node.emptied();
    }
    return switch (node.operator()) {
      case Filter filter -> push(after(filter.condition(), pending), node.input());
      case Scan scan -> intoScan(after(scan.filter(), pending), scan, node);
      case Project project -> throughProject(pending, project, node);
      case Aggregate aggregate -> through(pending, node, onKeys(aggregate.keys()));
      case Window window -> through(pending, node, onKeys(window.keys()));
      case Unnest _ ->
          through(
              pending,
              node,
              conjunct -> Optional.of(conjunct).filter(node.input().visible()::covers));
      case Expand expand -> throughExpand(pending, expand, node);
      case UnionAll union -> intoUnion(pending, union, node);
      case Join join -> intoJoin(pending, join, node);
      case MaterializedScan _,
          Values _,
          GenerateSeries _,
          RecursiveRows _,
          Limit _,
          ResultSink _,
          LogicalWrite _ ->
          node.mapInputs(PushDownFilters::apply).filtered(pending);
    };
  }

  private static List<Expr> after(Expr first, List<Expr> pending) {
    Set<Expr> all = new LinkedHashSet<>(first.conjuncts());
    all.addAll(pending);
    return all.stream()
        .sorted(Comparator.comparing(one -> RuntimeErrorRisk.of(one).matters()))
        .toList();
  }

  private static DraftPlan intoScan(List<Expr> conjuncts, Scan scan, DraftPlan node) {
    return conjuncts.contains(Literal.FALSE)
        ? node.emptied()
        : node.with(new Scan(scan.table(), scan.columns(), scan.fields(), Expr.and(conjuncts)));
  }

  private static DraftPlan throughProject(List<Expr> pending, Project project, DraftPlan node) {
    return pending.isEmpty()
        ? node.mapInputs(PushDownFilters::apply)
        : through(pending, node, new ProjectionInliner(project.assignments())::inline);
  }

  /**
   * {@code below} gives a conjunct in terms of the input, if it may be tested there instead. An OR
   * that stays still filters the input by what it implies: {@code (year = 1 AND total > 0) OR year
   * = 2} leaves only two years to aggregate.
   */
  private static DraftPlan through(
      List<Expr> pending, DraftPlan node, Function<Expr, Optional<Expr>> below) {
    Set<Expr> sinking = new LinkedHashSet<>();
    List<Expr> staying = new ArrayList<>();
    for (Expr conjunct : pending) {
      boolean free = staying.isEmpty() || !RuntimeErrorRisk.of(conjunct).matters();
      Optional<Expr> lowered = free ? below.apply(conjunct) : Optional.empty();
      lowered.ifPresentOrElse(
          one ->
              sinking.addAll(
                  (one.equals(conjunct) ? one : ExpressionSimplifier.condition(one)).conjuncts()),
          () -> staying.add(conjunct));
    }
    for (Expr conjunct : staying) {
      if (conjunct instanceof FunctionCall call && call.function() == ScalarFunction.OR) {
        sinking.addAll(
            ExpressionSimplifier.condition(ImpliedPredicates.from(call, below)).conjuncts());
      }
    }
    return node.withInput(push(List.copyOf(sinking), node.input())).filtered(staying);
  }

  /**
   * A condition must keep or drop whole groups, and one group has -0.0 and 0.0, or 1.5 and 1.50.
   */
  private static Function<Expr, Optional<Expr>> onKeys(List<Column> keys) {
    ColumnIdSet grouped = ColumnIdSet.of(keys);
    return conjunct ->
        Optional.of(conjunct)
            .filter(_ -> !keys.isEmpty() && grouped.covers(conjunct))
            .filter(
                _ ->
                    ComparisonSimplifier.subjectOf(conjunct).isPresent()
                        || conjunct
                            .columns()
                            .noneMatch(column -> column.type().equalValuesMayDiffer()));
  }

  /**
   * Drops the variants that cannot pass the filter. A conjunct is pushed below the Expand if it is
   * the same for all the remaining variants.
   */
  private static DraftPlan throughExpand(List<Expr> pending, Expand expand, DraftPlan node) {
    List<List<ColumnOrLiteral>> variants =
        expand.variants().stream()
            .filter(
                variant -> !forVariant(Expr.and(pending), expand, variant).equals(Literal.FALSE))
            .toList();
    if (variants.isEmpty()) {
      return node.emptied();
    }
    return through(
        pending,
        node.with(new Expand(expand.kept(), expand.varied(), variants)),
        conjunct -> {
          List<Expr> forms =
              variants.stream()
                  .map(variant -> forVariant(conjunct, expand, variant))
                  .distinct()
                  .toList();
          return forms.size() == 1 ? Optional.of(forms.getFirst()) : Optional.empty();
        });
  }

  private static Expr forVariant(Expr condition, Expand expand, List<ColumnOrLiteral> variant) {
    List<Column> varied = expand.varied();
    return ExpressionSimplifier.condition(
        condition.substitute(c -> varied.contains(c) ? variant.get(varied.indexOf(c)) : c));
  }

  private static DraftPlan intoUnion(List<Expr> pending, UnionAll union, DraftPlan node) {
    List<DraftPlan> inputs = new ArrayList<>();
    for (int i = 0; i < node.inputs().size(); i++) {
      ColumnRenaming toInput = ColumnRenaming.between(union.columns(), union.sources().get(i));
      inputs.add(push(toInput.exprs(pending), node.inputs().get(i)));
    }
    return DraftPlan.of(union, inputs);
  }

  private static DraftPlan intoJoin(List<Expr> pending, Join join, DraftPlan node) {
    JoinPredicatePlacement conditions = new JoinPredicatePlacement(join, node, pending);
    List<DraftPlan> inputs =
        List.of(
            push(conditions.into(JoinSide.LEFT), node.input(JoinSide.LEFT)),
            push(conditions.into(JoinSide.RIGHT), node.input(JoinSide.RIGHT)));
    return DraftPlan.join(join.kind(), join.keys(), conditions.residual(), inputs)
        .filtered(conditions.above());
  }
}
