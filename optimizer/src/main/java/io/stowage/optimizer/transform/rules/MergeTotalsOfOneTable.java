package io.stowage.optimizer.transform.rules;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Scan;
import io.stowage.model.type.DataType;
import io.stowage.optimizer.transform.LogicalPlanEditor;
import io.stowage.optimizer.transform.TransformationContext;
import io.stowage.optimizer.transform.TransformationRule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Computes several totals of one table in one scan. They usually come from scalar subqueries.
 *
 * <pre>
 * Join                                  Aggregate count(*) filter (p), sum(x) filter (q)
 *   Aggregate count(*), of t where p =>   Scan t where p OR q
 *   Aggregate sum(x), of t where q
 * </pre>
 *
 * <p>Every condition and argument is then computed for the others' rows too, so none may be able to
 * fail.
 */
final class MergeTotalsOfOneTable implements TransformationRule {
  /** An input of the join: an aggregate without keys over a scan, with projections around it. */
  private record Total(
      LogicalPlan plan,
      List<Project> above,
      Aggregate aggregate,
      Map<Column, Expr> arguments,
      Scan scan) {
    static Optional<Total> of(LogicalPlan plan) {
      List<Project> above = new ArrayList<>();
      LogicalPlan node = plan;
      for (; node.operator() instanceof Project project; node = node.input()) {
        above.addFirst(project);
      }
      if (!(node.operator() instanceof Aggregate aggregate) || !aggregate.keys().isEmpty()) {
        return Optional.empty();
      }
      Map<Column, Expr> arguments = new HashMap<>();
      node = node.input();
      if (node.operator() instanceof Project project) {
        project.assignments().forEach(one -> arguments.put(one.column(), one.value()));
        node = node.input();
      }
      return node.operator() instanceof Scan scan
              && Stream.concat(arguments.values().stream(), Stream.of(scan.filter()))
                  .allMatch(expr -> RuntimeErrorRisk.of(expr) == RuntimeErrorRisk.NONE)
          ? Optional.of(new Total(plan, above, aggregate, arguments, scan))
          : Optional.empty();
    }
  }

  @Override
  public List<LogicalPlan> apply(LogicalPlan plan, TransformationContext context) {
    if (!isCrossJoin(plan)) {
      return List.of();
    }
    List<LogicalPlan> inputs = new ArrayList<>();
    Map<String, List<Total>> byTable = new LinkedHashMap<>();
    for (LogicalPlan factor : factorsOf(plan).toList()) {
      Total.of(factor)
          .ifPresentOrElse(
              total ->
                  byTable.computeIfAbsent(total.scan().table(), _ -> new ArrayList<>()).add(total),
              () -> inputs.add(factor));
    }
    if (byTable.values().stream().allMatch(totals -> totals.size() == 1)) {
      return List.of();
    }
    for (List<Total> totals : byTable.values()) {
      inputs.add(totals.size() == 1 ? totals.getFirst().plan() : merged(totals, context));
    }
    return inputs.stream()
        .reduce((a, b) -> LogicalPlanEditor.join((Join) plan.operator(), a, b))
        .stream()
        .toList();
  }

  private static boolean isCrossJoin(LogicalPlan plan) {
    return plan.isInnerJoin()
        && LogicalPlanEditor.columnsReadBy(plan.operator()).isEmpty()
        && ((Join) plan.operator()).residual().equals(Literal.TRUE);
  }

  private static Stream<LogicalPlan> factorsOf(LogicalPlan plan) {
    return isCrossJoin(plan)
        ? plan.inputs().stream().flatMap(MergeTotalsOfOneTable::factorsOf)
        : Stream.of(plan);
  }

  private static LogicalPlan merged(List<Total> totals, TransformationContext context) {
    Map<Integer, Column> byField = new LinkedHashMap<>();
    Map<Column, Column> merged = new HashMap<>();
    for (Total total : totals) {
      for (int i = 0; i < total.scan().fields().size(); i++) {
        Column column = total.scan().columns().get(i);
        merged.put(column, byField.computeIfAbsent(total.scan().fields().get(i), _ -> column));
      }
    }
    UnaryOperator<Expr> inMerged =
        expr -> expr.substitute(column -> merged.getOrDefault(column, column));
    List<Expr> filters =
        totals.stream().map(total -> inMerged.apply(total.scan().filter())).distinct().toList();
    Expr any =
        filters.contains(Literal.TRUE)
            ? Literal.TRUE
            : filters.size() == 1
                ? filters.getFirst()
                : new FunctionCall(ScalarFunction.OR, filters, DataType.BOOLEAN);
    List<Project.Assignment> computed = new ArrayList<>();
    List<AggregateCall> calls = new ArrayList<>();
    for (Total total : totals) {
      Function<Column, Expr> value =
          column -> inMerged.apply(total.arguments().getOrDefault(column, column));
      Optional<Expr> own =
          Optional.of(inMerged.apply(total.scan().filter())).filter(one -> !one.equals(any));
      for (AggregateCall call : total.aggregate().calls()) {
        Expr wanted =
            Expr.and(Stream.concat(own.stream(), call.filter().map(value).stream()).toList());
        calls.add(
            new AggregateCall(
                call.output(),
                call.function(),
                call.argument()
                    .map(value)
                    .map(one -> LogicalPlanEditor.columnOf(one, "argument", computed, context)),
                Optional.of(wanted)
                    .filter(one -> !one.equals(Literal.TRUE))
                    .map(one -> LogicalPlanEditor.columnOf(one, "wanted", computed, context))));
      }
    }
    Scan scan =
        new Scan(
            totals.getFirst().scan().table(),
            List.copyOf(byField.values()),
            List.copyOf(byField.keySet()),
            any);
    LogicalPlan plan =
        LogicalPlan.of(
            Aggregate.of(List.of(), calls),
            LogicalPlanEditor.extend(LogicalPlan.of(scan), computed));
    for (Project project : totals.stream().flatMap(total -> total.above().stream()).toList()) {
      plan = LogicalPlanEditor.extend(plan, LogicalPlanEditor.computedBy(project));
    }
    return plan;
  }
}
