package io.stowage.sql.rewrite.filter;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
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
import io.stowage.sql.rewrite.scalar.ExpressionSimplifier;
import io.stowage.sql.rewrite.scalar.ProjectionInliner;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Turns a LEFT join into an INNER join, or a FULL join into a LEFT or INNER one, if a filter or a
 * join above it drops the NULL-padded rows anyway.
 */
public final class SimplifyOuterJoins {
  private SimplifyOuterJoins() {}

  public static DraftPlan apply(DraftPlan root) {
    return under(List.of(), root);
  }

  /** A row that fails one of {@code required} can be left out without changing the result. */
  private static DraftPlan under(List<Expr> required, DraftPlan node) {
    if (!node.containsOperator(
        operator -> operator instanceof Join join && join.kind().pads(JoinSide.RIGHT))) {
      return node;
    }
    return switch (node.operator()) {
      case Filter filter -> passing(plus(required, filter.condition()), node);
      case Project project -> {
        ProjectionInliner definitions = new ProjectionInliner(project.assignments());
        yield passing(
            required.stream().flatMap(one -> definitions.inline(one).stream()).toList(), node);
      }
      case Expand _, Unnest _ -> passing(required, node);
      case Aggregate aggregate -> passing(onKeys(aggregate.keys(), required), node);
      case Window window -> passing(onKeys(window.keys(), required), node);
      case UnionAll union ->
          DraftPlan.of(
              union,
              IntStream.range(0, node.inputs().size())
                  .mapToObj(
                      i ->
                          under(
                              ColumnRenaming.between(union.columns(), union.sources().get(i))
                                  .exprs(required),
                              node.inputs().get(i)))
                  .toList());
      case Join join -> join(required, join, node);
      case Scan _,
          MaterializedScan _,
          Values _,
          GenerateSeries _,
          RecursiveRows _,
          Limit _,
          ResultSink _,
          LogicalWrite _ ->
          passing(List.of(), node);
    };
  }

  private static DraftPlan join(List<Expr> required, Join join, DraftPlan node) {
    Predicate<JoinSide> stillPads =
        side ->
            join.kind().pads(side)
                && required.stream()
                    .noneMatch(
                        one -> ExpressionSimplifier.rejectsNulls(one, node.input(side).visible()));
    boolean padsLeft = stillPads.test(JoinSide.LEFT);
    boolean padsRight = stillPads.test(JoinSide.RIGHT);
    JoinKind kind = join.kind().isFilter() ? join.kind() : kindPadding(padsLeft, padsRight);
    List<DraftPlan> inputs = padsLeft && !padsRight ? node.inputs().reversed() : node.inputs();
    return DraftPlan.join(
        kind,
        join.keys(),
        join.residual(),
        Stream.of(JoinSide.values())
            .map(side -> under(requiredOf(side, kind, required, join.residual()), side.of(inputs)))
            .toList());
  }

  /**
   * The conditions that rows of one input must pass to matter. Conditions from above do not apply
   * to a side that is still padded: leaving out one of its rows may produce a padded row instead,
   * and that row can pass a condition such as {@code v IS NULL OR v > 6}.
   */
  private static List<Expr> requiredOf(
      JoinSide side, JoinKind kind, List<Expr> above, Expr residual) {
    List<Expr> inherited = kind.pads(side) ? List.of() : above;
    return kind.keepsUnmatched(side) ? inherited : plus(inherited, residual);
  }

  private static JoinKind kindPadding(boolean left, boolean right) {
    if (left && right) {
      return JoinKind.FULL;
    }
    return left || right ? JoinKind.LEFT : JoinKind.INNER;
  }

  private static DraftPlan passing(List<Expr> required, DraftPlan node) {
    return node.mapInputs(input -> under(required, input));
  }

  private static List<Expr> onKeys(List<Column> keys, List<Expr> required) {
    return required.stream().filter(ColumnIdSet.of(keys)::covers).toList();
  }

  private static List<Expr> plus(List<Expr> required, Expr condition) {
    return Stream.concat(required.stream(), condition.conjuncts().stream()).toList();
  }
}
