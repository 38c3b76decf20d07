package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowFrame;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.planbuilder.ColumnIdAllocator;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.planbuilder.WindowPlanner;
import io.stowage.sql.syntax.OrderByItem;
import io.stowage.sql.syntax.QueryBody;
import io.stowage.sql.syntax.WindowSpecification;
import io.stowage.sql.syntax.WindowSpecification.FrameBound;
import io.stowage.sql.syntax.WindowSpecification.FrameClause;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.CollectingAggregates;
import io.stowage.sql.typing.ComparisonKeys;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Collects the window functions of one SELECT. They are computed after grouping, which cannot be
 * planned until every expression has been bound. So each call gets its output columns when it is
 * bound, and its operator later.
 */
final class WindowFunctionAnalyzer {
  private static final Set<String> FUNCTIONS =
      SqlToken.words(
          "row_number rank dense_rank percent_rank cume_dist ntile lag lead first_value last_value nth_value");

  private final List<QueryBody.NamedWindow> definitions;
  private final ColumnIdAllocator ids;
  private final RelationOrderPlanner orders;
  private final Map<Partitioning, Map<PendingCall, BoundExpression>> pending =
      new LinkedHashMap<>();

  /** PostgreSQL reads the parameters of a window after the other clauses, its ORDER BY first. */
  private final List<Runnable> postponedReadings = new ArrayList<>();

  /**
   * What the calls of one operator have in common. Some have no ORDER BY and yet depend on the
   * order of their rows.
   */
  private record Partitioning(
      List<BoundExpression> keys,
      List<BoundExpression> order,
      List<SortDirection> directions,
      boolean usesInputOrder) {
    WindowPlanner over(
        LogicalPlanBuilder plan,
        UnaryOperator<BoundExpression> reading,
        Supplier<List<SortKey>> inputOrder) {
      return new WindowPlanner(
          plan,
          keys.stream()
              .map(reading)
              .filter(key -> !key.isConstant())
              .map(key -> plan.column(ComparisonKeys.sortable(key)))
              .toList(),
          usesInputOrder
              ? inputOrder.get()
              : IntStream.range(0, order.size())
                  .mapToObj(
                      i ->
                          new SortKey(
                              plan.column(ComparisonKeys.sortable(reading.apply(order.get(i)))),
                              directions.get(i)))
                  .toList());
    }
  }

  private record PendingCall(
      String function, List<BoundExpression> arguments, WindowFrame frame, boolean ignoresNulls) {
    List<BoundExpression> arguments(UnaryOperator<BoundExpression> reading) {
      return arguments.stream().map(a -> a.isConstant() ? a : reading.apply(a)).toList();
    }

    Optional<CollectingCall> collecting(UnaryOperator<BoundExpression> reading) {
      if (!CollectingAggregates.exists(function)) {
        return Optional.empty();
      }
      List<BoundExpression> read = arguments(reading);
      return Optional.of(
          new CollectingCall(function, read, CollectingAggregates.filterAmong(function, read)));
    }
  }

  WindowFunctionAnalyzer(List<QueryBody.NamedWindow> definitions, StatementBindingContext context) {
    this.definitions = definitions;
    this.ids = context.ids;
    this.orders = context.orders;
  }

  /** Whether a function can be called only with OVER. */
  static boolean needsWindow(String function) {
    return FUNCTIONS.contains(function);
  }

  boolean isUsed() {
    return !pending.isEmpty();
  }

  /**
   * Records a call and returns its result. The call is first planned over a dummy input, to find
   * its type and any errors.
   */
  BoundExpression call(
      String function,
      List<BoundExpression> given,
      WindowSpecification written,
      boolean ignoresNulls,
      ExpressionBinder binder) {
    WindowSpecification window = resolveNamedWindow(written, definitions);
    UntypedReadings readings = binder.context().environment.readings();
    int start = readings.count();
    List<BoundExpression> keys = binder.bind(window.partitionBy());
    Runnable ofKeys = readings.postpone(start);
    List<BoundExpression> order =
        binder.bind(window.orderBy().stream().map(OrderByItem::key).toList());
    postponedReadings.add(readings.postpone(start));
    postponedReadings.add(ofKeys);
    Partitioning partitioning =
        new Partitioning(
            keys,
            order,
            window.orderBy().stream().map(OrderByItem::direction).toList(),
            window.orderBy().isEmpty() && dependsOnOrder(function, window));
    List<BoundExpression> arguments = new ArrayList<>(given);
    if (CollectingAggregates.exists(function)) {
      // It joins its values in the order of the window.
      for (int i = 0; i < partitioning.order().size(); i++) {
        arguments.add(
            CollectingAggregates.sortKey(
                partitioning.order().get(i), partitioning.directions().get(i)));
      }
    }
    WindowPlanner trial =
        partitioning.over(
            new LogicalPlanBuilder(ids, LogicalPlanBuilder.oneRow()), term -> term, List::of);
    WindowFrame frame = frame(window, trial, binder);
    return pending
        .computeIfAbsent(partitioning, _ -> new LinkedHashMap<>())
        .computeIfAbsent(
            new PendingCall(function, arguments, frame, ignoresNulls),
            _ ->
                trial
                    .call(function, arguments, frame)
                    .map(part -> ids.fresh(function, part.type())));
  }

  /**
   * Adds the window operators. {@code reading} restates an expression in terms of the plan's
   * current columns.
   */
  void compute(
      LogicalPlanBuilder plan, UnaryOperator<BoundExpression> reading, RelationOrder inputOrder) {
    postponedReadings.forEach(Runnable::run);
    List<CollectingCall> collections =
        pending.values().stream()
            .flatMap(calls -> calls.keySet().stream())
            .flatMap(call -> call.collecting(reading).stream())
            .toList();
    pending.forEach(
        (partitioning, calls) -> {
          WindowPlanner window = partitioning.over(plan, reading, () -> orders.read(inputOrder));
          List<Assignment> results = new ArrayList<>();
          calls.forEach(
              (call, placeholders) -> {
                List<BoundExpression> arguments =
                    call.collecting(reading)
                        .map(own -> own.sortedAmong(collections, inputOrder, orders))
                        .orElseGet(() -> call.arguments(reading));
                Iterator<Expr> parts =
                    window
                        .call(call.function(), arguments, call.frame(), call.ignoresNulls())
                        .parts()
                        .iterator();
                placeholders
                    .parts()
                    .forEach(part -> results.add(new Assignment((Column) part, parts.next())));
              });
          window.finish();
          plan.extend(results);
        });
  }

  /**
   * Merges a window with the named window that it refers to. A definition can refer only to earlier
   * ones.
   */
  private static WindowSpecification resolveNamedWindow(
      WindowSpecification window, List<QueryBody.NamedWindow> visible) {
    if (window.base().isEmpty()) {
      return window;
    }
    SqlToken name = window.base().get();
    int index = visible.stream().map(w -> w.name().value()).toList().indexOf(name.value());
    if (index < 0) {
      throw name.error(
          SqlState.UNDEFINED_OBJECT, "window \"%s\" does not exist".formatted(name.value()));
    }
    WindowSpecification base =
        resolveNamedWindow(visible.get(index).window(), visible.subList(0, index));
    boolean addsOrder = !window.orderBy().isEmpty();
    if (!window.partitionBy().isEmpty()
        || (addsOrder && !base.orderBy().isEmpty())
        || (base.frame().isPresent() && (addsOrder || window.frame().isPresent()))) {
      throw name.error(
          SqlState.WINDOWING_ERROR,
          "a window can only add ORDER BY and a frame to one that lacks them");
    }
    return new WindowSpecification(
        Optional.empty(),
        base.partitionBy(),
        addsOrder ? window.orderBy() : base.orderBy(),
        window.frame().or(base::frame));
  }

  /** Without an ORDER BY all rows are peers, and have the same rank and the same RANGE. */
  private static boolean dependsOnOrder(String function, WindowSpecification window) {
    return needsWindow(function)
        ? !function.endsWith("rank") && !function.equals("cume_dist")
        : window.frame().filter(frame -> frame.unit() == WindowFrame.Unit.ROWS).isPresent();
  }

  private static WindowFrame frame(
      WindowSpecification window, WindowPlanner trial, ExpressionBinder binder) {
    int sortKeys = window.orderBy().size();
    if (window.frame().isEmpty()) {
      return sortKeys == 0 ? WindowFrame.WHOLE : WindowFrame.UP_TO_PEERS;
    }
    FrameClause clause = window.frame().get();
    FrameBound start = clause.start();
    FrameBound end = clause.end();
    if (start.sign() > end.sign()
        || (start.isUnbounded() && start.sign() > 0)
        || (end.isUnbounded() && end.sign() < 0)) {
      throw clause.token().error(SqlState.WINDOWING_ERROR, "this frame ends before it starts");
    }
    boolean isRange = clause.unit() == WindowFrame.Unit.RANGE;
    if (isRange && sortKeys != 1 && (start.offset().isPresent() || end.offset().isPresent())) {
      throw clause
          .token()
          .error(
              SqlState.WINDOWING_ERROR, "RANGE with an offset needs exactly one key in ORDER BY");
    }
    // Without an order, all rows are peers.
    if ((start.isUnbounded() && end.isUnbounded()) || (isRange && sortKeys == 0)) {
      return WindowFrame.WHOLE;
    }
    Optional<Literal> first = distance(start, clause.unit(), trial, binder);
    Optional<Literal> last = distance(end, clause.unit(), trial, binder);
    ToLongFunction<FrameBound> days =
        bound ->
            bound
                .offset()
                .filter(_ -> isRange)
                .map(offset -> bound.sign() * trial.unevenDays(binder.bind(offset)))
                .orElse(0L);
    var calendar =
        new WindowFrame.CalendarDays(
            SqlTimeZone.current().unambiguousName(),
            days.applyAsLong(start),
            days.applyAsLong(end));
    return new WindowFrame(
        clause.unit(),
        first,
        last,
        Optional.of(calendar).filter(it -> it.inStart() != 0 || it.inEnd() != 0));
  }

  private static Optional<Literal> distance(
      FrameBound bound, WindowFrame.Unit unit, WindowPlanner trial, ExpressionBinder binder) {
    if (bound.offset().isEmpty()) {
      return bound.isUnbounded() ? Optional.empty() : WindowFrame.CURRENT_ROW;
    }
    BoundExpression offset = binder.bind(bound.offset().get());
    if (!offset.isConstant()) {
      throw bound.offset().get().token().unsupported("a frame offset that is not a constant");
    }
    return Optional.of(trial.offset(unit, offset, bound.sign()));
  }
}
