package io.stowage.sql.rewrite.draft;

import static io.stowage.model.expr.ScalarFunction.EQUAL;
import static io.stowage.model.expr.ScalarFunction.NOT_DISTINCT;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Unnest;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Converts a query's logical plans to the draft form that the rewrite rules work on. A shared
 * subplan that has only one reader is inlined, unless it is sealed.
 */
public final class DraftPlanBuilder {
  private static final int MOST_OPERATORS = 10_000;

  private final LogicalQuery query;
  private final Map<Integer, Integer> readers = new HashMap<>();
  private int operators;

  public DraftPlanBuilder(LogicalQuery query) {
    this.query = query;
    countReaders(query.root());
  }

  /** Whether any shared subplan is inlined. */
  public boolean inlines() {
    return readers.keySet().stream().anyMatch(this::isInlined);
  }

  private boolean isInlined(int shared) {
    return readers.getOrDefault(shared, 0) == 1 && !query.sealed().contains(shared);
  }

  public DraftPlan draft(LogicalPlan plan) {
    List<DraftPlan> inputs = plan.inputs().stream().map(this::draft).toList();
    return switch (plan.operator()) {
      case MaterializedScan scan when isInlined(scan.outputId()) -> inline(scan);
      case Project project -> extend(inputs.getFirst(), project.assignments().stream());
      case Unnest unnest -> DraftPlan.of(unnest.keeping(List.of()), inputs);
      case Expand expand ->
          DraftPlan.of(new Expand(List.of(), expand.varied(), expand.variants()), inputs);
      case Join join when join.kind() == JoinKind.RIGHT ->
          DraftPlan.join(JoinKind.LEFT, List.of(), conditionOf(join), inputs.reversed());
      case Join join -> DraftPlan.join(join.kind(), List.of(), conditionOf(join), inputs);
      case Window window ->
          DraftPlan.of(
              new Window(window.keys(), window.order(), window.calls(), Optional.empty()), inputs);
      case Scan _,
          MaterializedScan _,
          Values _,
          GenerateSeries _,
          RecursiveRows _,
          Filter _,
          Aggregate _,
          Limit _,
          UnionAll _,
          ResultSink _,
          LogicalWrite _ ->
          DraftPlan.of(plan.operator(), inputs);
    };
  }

  private void countReaders(LogicalPlan plan) {
    RecursiveRows.roundsOf(plan.operator())
        .ifPresent(rounds -> rounds.scans().forEach(scan -> countReaders(LogicalPlan.of(scan))));
    if (++operators > MOST_OPERATORS) {
      throw new StowageException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "the query's plan has more than %d operators; split it into several jobs"
              .formatted(MOST_OPERATORS));
    }
    if (plan.operator() instanceof MaterializedScan scan
        && readers.merge(scan.outputId(), 1, Integer::sum) == 1) {
      countReaders(shared(scan));
    }
    plan.inputs().forEach(this::countReaders);
  }

  private DraftPlan inline(MaterializedScan scan) {
    List<Column> held = shared(scan).columns();
    return extend(
        draft(shared(scan)),
        IntStream.range(0, scan.columns().size())
            .mapToObj(
                i -> new Assignment(scan.columns().get(i), held.get(scan.positions().get(i)))));
  }

  private LogicalPlan shared(MaterializedScan scan) {
    return Objects.requireNonNull(query.shared().get(scan.outputId()));
  }

  private static DraftPlan extend(DraftPlan input, Stream<Assignment> assignments) {
    return input.extended(assignments.filter(assignment -> !assignment.isKept()).toList());
  }

  private static Expr conditionOf(Join join) {
    Stream<Expr> equalities =
        join.keys().stream()
            .map(
                key ->
                    FunctionCall.predicate(
                        key.nullSafe() ? NOT_DISTINCT : EQUAL, key.left(), key.right()));
    return Expr.and(Stream.concat(equalities, join.residual().conjuncts().stream()).toList());
  }
}
