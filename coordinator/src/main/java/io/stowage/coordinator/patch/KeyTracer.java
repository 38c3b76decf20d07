package io.stowage.coordinator.patch;

import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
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
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/**
 * Follows a key from a query's output down to its scans. It succeeds if the output's rows with any
 * one value of the key, NULL included, come only from the rows with that value in the scans that it
 * reaches, and from parts of the query that have not changed.
 *
 * <pre>
 *   SELECT s.id, d.name, count(*) FROM shipments s JOIN scans c ON c.shipment = s.id JOIN depots d ... GROUP BY 1, 2
 * </pre>
 *
 * Here {@code id} reaches {@code s.id} and {@code c.shipment}, and fails if {@code depots} has
 * changed.
 */
final class KeyTracer {
  private static final Set<ScalarFunction> CALENDAR_FUNCTIONS =
      EnumSet.of(
          ScalarFunction.CAST,
          ScalarFunction.DATE_TRUNC,
          ScalarFunction.TO_LOCAL_TIME,
          ScalarFunction.FROM_LOCAL_TIME);

  private record SharedKey(int id, Expr key) {}

  private final LogicalQuery query;
  private final Set<Scan> changed;
  private final BiPredicate<Scan, Expr> canRestrict;
  private final Set<Integer> constantShared = new HashSet<>();
  private final Map<SharedKey, Optional<Map<LogicalOperator, Expr>>> tracedShared = new HashMap<>();

  KeyTracer(LogicalQuery query, Set<Scan> changed, BiPredicate<Scan, Expr> canRestrict) {
    this.query = query;
    this.changed = changed;
    this.canRestrict = canRestrict;
    query
        .shared()
        .forEach(
            (id, plan) -> {
              if (isConstant(plan)) {
                constantShared.add(id);
              }
            });
  }

  /**
   * The key in terms of each scan that it reaches, and of each shared subplan that a reader passes
   * it to.
   */
  Optional<Map<LogicalOperator, Expr>> fromOutput(int field) {
    return trace(query.root().input(), query.root().columns().get(field))
        .filter(this::allReadersAgree);
  }

  /** A shared subplan is restricted for all its readers, so all must want the same. */
  private boolean allReadersAgree(Map<LogicalOperator, Expr> keys) {
    Map<Integer, Optional<Expr>> first = new HashMap<>();
    for (LogicalPlan node : query.nodes().toList()) {
      if (node.operator() instanceof MaterializedScan reader) {
        Optional<Expr> own = Optional.ofNullable(keys.get(reader));
        if (!first.computeIfAbsent(reader.outputId(), _ -> own).equals(own)) {
          return false;
        }
      }
    }
    return true;
  }

  private Optional<Map<LogicalOperator, Expr>> trace(LogicalPlan plan, Expr key) {
    RowSizeAndCancellationGuard.checkCancelled();
    Column column = key.columns().findFirst().orElseThrow();
    return switch (plan.operator()) {
      case Scan scan ->
          canRestrict.test(scan, key) ? Optional.of(Map.of(scan, key)) : Optional.empty();
      case Filter _ -> trace(plan.input(), key);
      case Project project ->
          project.assignments().stream()
              .filter(each -> each.column().equals(column) && isColumnOrItsPeriod(each.value()))
              .findFirst()
              .flatMap(each -> trace(plan.input(), key.substitute(_ -> each.value())));
      case Aggregate aggregate -> traceAmong(aggregate.keys(), plan, key);
      case Window window -> traceAmong(window.keys(), plan, key);
      case Unnest unnest -> traceAmong(unnest.kept(), plan, key);
      case Expand expand -> traceAmong(expand.kept(), plan, key);
      case Join join -> traceJoin(plan, join, key, column);
      case UnionAll union ->
          IntStream.range(0, plan.inputs().size())
              .mapToObj(
                  i ->
                      trace(
                          plan.inputs().get(i),
                          key.substitute(
                              _ -> union.sources().get(i).get(union.columns().indexOf(column)))))
              .reduce(Optional.of(Map.of()), KeyTracer::both);
      case MaterializedScan reader -> traceShared(reader, key, column);
      case Limit _, Values _, GenerateSeries _, RecursiveRows _, ResultSink _, LogicalWrite _ ->
          Optional.empty();
    };
  }

  private Optional<Map<LogicalOperator, Expr>> traceAmong(
      List<Column> passed, LogicalPlan plan, Expr key) {
    return key.columns().allMatch(passed::contains) ? trace(plan.input(), key) : Optional.empty();
  }

  private Optional<Map<LogicalOperator, Expr>> traceShared(
      MaterializedScan reader, Expr key, Column column) {
    LogicalPlan shared = Objects.requireNonNull(query.shared().get(reader.outputId()));
    Column source = shared.columns().get(reader.positions().get(reader.columns().indexOf(column)));
    var inner = new SharedKey(reader.outputId(), key.substitute(_ -> source));
    if (!tracedShared.containsKey(inner)) {
      tracedShared.put(inner, trace(shared, inner.key()));
    }
    return both(
        Objects.requireNonNull(tracedShared.get(inner)), Optional.of(Map.of(reader, inner.key())));
  }

  private Optional<Map<LogicalOperator, Expr>> traceJoin(
      LogicalPlan plan, Join join, Expr key, Column column) {
    JoinSide side = plan.input().columns().contains(column) ? JoinSide.LEFT : JoinSide.RIGHT;
    if (join.kind().pads(side)) {
      return Optional.empty();
    }
    LogicalPlan own = plan.inputs().get(side == JoinSide.LEFT ? 0 : 1);
    LogicalPlan other = plan.inputs().get(side == JoinSide.LEFT ? 1 : 0);
    Optional<Map<LogicalOperator, Expr>> inOwn = trace(own, key);
    Optional<Map<LogicalOperator, Expr>> inOther =
        join.keys().stream()
            .filter(equality -> equality.on(side).equals(column))
            .map(equality -> equality.on(side.other()))
            .filter(
                partner ->
                    (column.type().isDateOrTime() || partner.type().isDateOrTime())
                        ? partner.type().equals(column.type())
                        : partner.type().isInterchangeableWith(column.type()))
            .findFirst()
            .flatMap(partner -> trace(other, key.substitute(_ -> partner)));
    return both(inOwn, inOther)
        .or(() -> inOwn.filter(_ -> isConstant(other)))
        .or(() -> inOther.filter(_ -> !join.kind().keepsUnmatched(side) && isConstant(own)));
  }

  /** Whether it is sure to give the rows that it gave in the last run, however ties are broken. */
  private boolean isConstant(LogicalPlan plan) {
    return plan.nodes()
        .allMatch(
            node ->
                switch (node.operator()) {
                  case Scan scan -> !changed.contains(scan);
                  case MaterializedScan reader -> constantShared.contains(reader.outputId());
                  case Aggregate aggregate ->
                      aggregate.calls().stream()
                          .noneMatch(call -> call.function() == AggregateFunction.STRING_AGG);
                  case Filter _,
                      Project _,
                      Join _,
                      UnionAll _,
                      Unnest _,
                      Expand _,
                      Values _,
                      GenerateSeries _ ->
                      true;
                  case Window _, Limit _, RecursiveRows _, ResultSink _, LogicalWrite _ -> false;
                });
  }

  private static Optional<Map<LogicalOperator, Expr>> both(
      Optional<Map<LogicalOperator, Expr>> one, Optional<Map<LogicalOperator, Expr>> other) {
    if (one.isEmpty() || other.isEmpty()) {
      return Optional.empty();
    }
    Map<LogicalOperator, Expr> all = new HashMap<>(one.get());
    all.putAll(other.get());
    return Optional.of(all).filter(_ -> all.entrySet().containsAll(one.get().entrySet()));
  }

  private static boolean isColumnOrItsPeriod(Expr expr) {
    if (!(expr instanceof FunctionCall call)) {
      return expr instanceof Column;
    }
    List<Expr> variable =
        call.arguments().stream().filter(each -> !(each instanceof Literal)).toList();
    return CALENDAR_FUNCTIONS.contains(call.function())
        && call.type().isDateOrTime()
        && variable.size() == 1
        && variable.getFirst().type().isDateOrTime()
        && isColumnOrItsPeriod(variable.getFirst());
  }
}
