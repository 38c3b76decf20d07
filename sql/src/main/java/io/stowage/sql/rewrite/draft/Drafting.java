package io.stowage.sql.rewrite.draft;

import static io.stowage.model.expr.ScalarFunction.EQUAL;
import static io.stowage.model.expr.ScalarFunction.NOT_DISTINCT;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Call;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.plan.Query;
import io.stowage.model.plan.Result;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.Series;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.model.plan.Write;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Converts a query's logical plans to the draft form that the rewrite rules work on. A shared
 * subplan that has only one reader is inlined.
 */
public final class Drafting {
  private static final int MOST_OPERATORS = 10_000;

  private final Query query;
  private final Map<Integer, Integer> readers = new HashMap<>();
  private int operators;

  public Drafting(Query query) {
    this.query = query;
    countReaders(query.root());
  }

  /** Whether any shared subplan is read only once. */
  public boolean inlines() {
    return readers.containsValue(1);
  }

  public Node draft(LogicalPlan plan) {
    List<Node> inputs = plan.inputs().stream().map(this::draft).toList();
    return switch (plan.operator()) {
      case HeldScan scan when readers.getOrDefault(scan.held(), 0) == 1 -> inline(scan);
      case Project project -> extend(inputs.getFirst(), project.assignments().stream());
      case Expand expand ->
          Node.of(new Expand(List.of(), expand.varied(), expand.variants()), inputs);
      case Join join when join.kind() == JoinKind.RIGHT ->
          Node.join(JoinKind.LEFT, List.of(), conditionOf(join), inputs.reversed());
      case Join join -> Node.join(join.kind(), List.of(), conditionOf(join), inputs);
      case Window window ->
          Node.of(
              new Window(window.keys(), window.order(), window.calls(), Optional.empty()), inputs);
      case Scan _,
          HeldScan _,
          Values _,
          Series _,
          Filter _,
          Aggregate _,
          Limit _,
          UnionAll _,
          Result _,
          Write _ ->
          Node.of(plan.operator(), inputs);
    };
  }

  private void countReaders(LogicalPlan plan) {
    if (++operators > MOST_OPERATORS) {
      throw new StowageException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "the query's plan has more than %d operators; split it into several jobs"
              .formatted(MOST_OPERATORS));
    }
    if (plan.operator() instanceof HeldScan scan
        && readers.merge(scan.held(), 1, Integer::sum) == 1) {
      countReaders(shared(scan));
    }
    plan.inputs().forEach(this::countReaders);
  }

  private Node inline(HeldScan scan) {
    List<Column> held = shared(scan).columns();
    return extend(
        draft(shared(scan)),
        IntStream.range(0, scan.columns().size())
            .mapToObj(
                i -> new Assignment(scan.columns().get(i), held.get(scan.positions().get(i)))));
  }

  private LogicalPlan shared(HeldScan scan) {
    return Objects.requireNonNull(query.shared().get(scan.held()));
  }

  private static Node extend(Node input, Stream<Assignment> assignments) {
    return input.extended(assignments.filter(assignment -> !assignment.isKept()).toList());
  }

  private static Expr conditionOf(Join join) {
    Stream<Expr> equalities =
        join.keys().stream()
            .map(
                key ->
                    Call.predicate(key.nullSafe() ? NOT_DISTINCT : EQUAL, key.left(), key.right()));
    return Expr.and(Stream.concat(equalities, join.residual().conjuncts().stream()).toList());
  }
}
