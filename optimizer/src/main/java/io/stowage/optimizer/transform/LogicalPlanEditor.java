package io.stowage.optimizer.transform;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalPlan;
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
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Builds and edits logical plans for the transformation rules. Every operator made here passes on
 * all the columns of its inputs, and those that nothing reads are dropped when the rule is done.
 */
public final class LogicalPlanEditor {
  private LogicalPlanEditor() {}

  /** A plan with further columns, computed from those that it has. */
  public static LogicalPlan extend(LogicalPlan plan, List<Project.Assignment> computed) {
    Stream<Project.Assignment> kept = plan.columns().stream().map(Project.Assignment::keep);
    return computed.isEmpty()
        ? plan
        : LogicalPlan.of(new Project(Stream.concat(kept, computed.stream()).toList()), plan);
  }

  /** A column with this value. Unless there is one already, it is added to those to be computed. */
  public static Column columnOf(
      Expr value, String name, List<Project.Assignment> computed, TransformationContext context) {
    if (value instanceof Column column) {
      return column;
    }
    for (Project.Assignment assignment : computed) {
      if (assignment.value().equals(value)) {
        return assignment.column();
      }
    }
    computed.add(new Project.Assignment(context.newColumn(name, value.type()), value));
    return computed.getLast().column();
  }

  /** The assignments of a projection that do more than pass a column on. */
  public static List<Project.Assignment> computedBy(Project project) {
    return project.assignments().stream().filter(one -> !one.isKept()).toList();
  }

  /** A join with the kind and conditions of another, over these inputs. */
  public static LogicalPlan join(Join like, LogicalPlan left, LogicalPlan right) {
    List<Column> output = new ArrayList<>(left.columns());
    if (!like.kind().isFilter()) {
      output.addAll(right.columns());
    }
    return LogicalPlan.of(new Join(like.kind(), like.keys(), like.residual(), output), left, right);
  }

  /** A plan in which one node, known by identity, is replaced. */
  public static LogicalPlan replace(LogicalPlan plan, LogicalPlan node, LogicalPlan replacement) {
    IdentityHashMap<LogicalPlan, UnaryOperator<LogicalPlan>> edits = new IdentityHashMap<>();
    edits.put(node, _ -> replacement);
    return edit(plan, edits);
  }

  /**
   * Applies an edit to each of some nodes, from the leaves up. The joins and projections above an
   * edited node pass on whatever columns it then has.
   */
  @SuppressWarnings("ReferenceEquality") // The memo knows unchanged nodes by their identity.
  public static LogicalPlan edit(
      LogicalPlan plan, IdentityHashMap<LogicalPlan, UnaryOperator<LogicalPlan>> edits) {
    List<LogicalPlan> inputs = plan.inputs().stream().map(input -> edit(input, edits)).toList();
    boolean unchanged =
        IntStream.range(0, inputs.size()).allMatch(i -> inputs.get(i) == plan.inputs().get(i));
    return edits
        .getOrDefault(plan, UnaryOperator.identity())
        .apply(unchanged ? plan : over(plan.operator(), inputs));
  }

  /**
   * The columns that an operator reads from its inputs, apart from those that it just passes on.
   */
  public static List<Column> columnsReadBy(LogicalOperator operator) {
    RowSizeAndCancellationGuard.checkCancelled();
    Stream<? extends Expr> read =
        switch (operator) {
          case Scan _, MaterializedScan _, Values _, GenerateSeries _, RecursiveRows _ ->
              Stream.empty();
          case Filter filter -> Stream.of(filter.condition());
          case Project project -> computedBy(project).stream().map(Project.Assignment::value);
          case Unnest unnest -> unnest.sources().stream();
          case Expand expand ->
              Stream.concat(
                  expand.kept().stream(), expand.variants().stream().flatMap(List::stream));
          case Join join ->
              Stream.concat(
                  join.keys().stream().flatMap(key -> Stream.of(key.left(), key.right())),
                  Stream.of(join.residual()));
          case Aggregate aggregate -> aggregate.inputs().stream();
          case Window window ->
              Stream.concat(
                  Stream.concat(window.keys().stream(), columnsOf(window.order())),
                  window.calls().stream().flatMap(WindowCall::inputs));
          case Limit limit -> columnsOf(limit.order());
          case UnionAll union -> union.sources().stream().flatMap(List::stream);
          case ResultSink result ->
              Stream.concat(result.columns().stream(), columnsOf(result.order()));
          case LogicalWrite write ->
              Stream.concat(write.columns().stream(), columnsOf(write.order()));
        };
    return read.flatMap(Expr::columns).distinct().toList();
  }

  private static LogicalPlan over(LogicalOperator operator, List<LogicalPlan> inputs) {
    return switch (operator) {
      case Join join -> join(join, inputs.getFirst(), inputs.getLast());
      case Project project -> extend(inputs.getFirst(), computedBy(project));
      case Unnest unnest -> new LogicalPlan(unnest.keeping(inputs.getFirst().columns()), inputs);
      default -> new LogicalPlan(operator, inputs);
    };
  }

  private static Stream<Column> columnsOf(List<SortKey> order) {
    return order.stream().map(SortKey::column);
  }
}
