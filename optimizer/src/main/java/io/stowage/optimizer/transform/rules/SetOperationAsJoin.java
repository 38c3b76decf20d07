package io.stowage.optimizer.transform.rules;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.UnionAll;
import io.stowage.optimizer.transform.LogicalPlanEditor;
import io.stowage.optimizer.transform.RereadSubplans.Read;
import io.stowage.optimizer.transform.TransformationContext;
import io.stowage.optimizer.transform.TransformationRule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lets the smaller side of an INTERSECT or EXCEPT filter the larger. As written, both sides are
 * tagged, united and grouped, so all their rows move and enter a hash table.
 *
 * <pre>
 * large INTERSECT small  =>  DISTINCT (large SEMI JOIN small)
 * large EXCEPT small     =>  DISTINCT (large ANTI JOIN small)
 * small EXCEPT large     =>  DISTINCT (small ANTI JOIN (large SEMI JOIN small))
 * </pre>
 *
 * <p>NULL matches NULL in these joins. Only their right input can be broadcast, which is why the
 * last form reads the small side twice.
 */
final class SetOperationAsJoin implements TransformationRule {
  /** A side counts as smaller if it has at most this share of the other's rows. */
  private static final double SMALLER = 0.5;

  /** One side, with its columns in the order of the aggregate's keys. */
  private record Side(LogicalPlan plan, List<Column> keys) {
    Side in(Read read) {
      return new Side(read.plan(), keys.stream().map(read::column).toList());
    }

    Side filtered(JoinKind kind, Side by) {
      List<Join.Key> equal =
          IntStream.range(0, keys.size())
              .mapToObj(i -> new Join.Key(keys.get(i), by.keys.get(i), true))
              .distinct()
              .toList();
      return new Side(
          LogicalPlanEditor.join(new Join(kind, equal, Literal.TRUE, List.of()), plan, by.plan),
          keys);
    }
  }

  @Override
  public List<LogicalPlan> apply(LogicalPlan plan, TransformationContext context) {
    if (!(plan.operator() instanceof Filter filter)
        || !(plan.input().operator() instanceof Aggregate aggregate)
        || !(plan.input().input().operator() instanceof UnionAll)
        || aggregate.keys().isEmpty()) {
      return List.of();
    }
    List<AggregateFunction> functions =
        aggregate.calls().stream().map(AggregateCall::function).toList();
    boolean intersects =
        functions.equals(List.of(AggregateFunction.BOOL_OR, AggregateFunction.BOOL_AND));
    List<Column> tags = aggregate.calls().stream().flatMap(AggregateCall::inputs).toList();
    if (!(intersects || functions.equals(List.of(AggregateFunction.BOOL_OR)))
        || !tags.equals(Collections.nCopies(functions.size(), tags.getFirst()))) {
      return List.of();
    }
    // The tag is true on the right. A group needs a left row, and a right one or else none.
    Column anyRight = aggregate.calls().getFirst().output();
    Column refused = aggregate.calls().getLast().output();
    Expr last = FunctionCall.predicate(ScalarFunction.NOT, refused);
    if (!filter
        .condition()
        .conjuncts()
        .equals(intersects ? List.of(anyRight, last) : List.of(last))) {
      return List.of();
    }
    List<Project.Assignment> results =
        aggregate.calls().stream()
            .map(AggregateCall::output)
            .map(
                output ->
                    new Project.Assignment(
                        output, output.equals(refused) ? Literal.FALSE : Literal.TRUE))
            .toList();
    return sides(plan.input().input(), tags.getFirst(), aggregate.keys(), context).stream()
        .flatMap(sides -> joins(intersects, sides.getFirst(), sides.getLast(), context).stream())
        .map(rows -> LogicalPlanEditor.extend(distinct(rows, aggregate.keys()), results))
        .toList();
  }

  @Override
  public boolean rereads() {
    return true;
  }

  private static List<Side> joins(
      boolean intersects, Side left, Side right, TransformationContext context) {
    double ratio = context.estimate(left.plan()).rows() / context.estimate(right.plan()).rows();
    if (!context.isWorthTrying(ratio <= SMALLER || ratio >= 1 / SMALLER)) {
      return List.of();
    }
    if (intersects) {
      boolean alike =
          IntStream.range(0, left.keys().size())
              .allMatch(
                  i -> left.keys().get(i).type().isInterchangeableWith(right.keys().get(i).type()));
      return List.of(
          ratio < 1 && alike
              ? right.filtered(JoinKind.SEMI, left)
              : left.filtered(JoinKind.SEMI, right));
    }
    Side plain = left.filtered(JoinKind.ANTI, right);
    if (ratio >= 1) {
      return List.of(plain);
    }
    Supplier<Read> reads = context.readsOf(left.plan());
    Side matched = right.filtered(JoinKind.SEMI, left.in(reads.get()));
    return List.of(left.in(reads.get()).filtered(JoinKind.ANTI, matched), plain);
  }

  /** The left and the right side. Either may be several inputs of the union. */
  private static Optional<List<Side>> sides(
      LogicalPlan united, Column tag, List<Column> keys, TransformationContext context) {
    UnionAll union = (UnionAll) united.operator();
    Map<Expr, List<Side>> byTag = new HashMap<>();
    for (int i = 0; i < united.inputs().size(); i++) {
      List<Column> sources = union.sources().get(i);
      UnaryOperator<Column> source = column -> sources.get(union.columns().indexOf(column));
      LogicalPlan input = united.inputs().get(i);
      List<Column> own = keys.stream().map(source).toList();
      byTag
          .computeIfAbsent(valueOf(source.apply(tag), input), _ -> new ArrayList<>())
          .add(new Side(context.narrowed(input, own.stream().distinct().toList()), own));
    }
    if (!byTag.keySet().equals(Set.of(Literal.FALSE, Literal.TRUE))) {
      return Optional.empty();
    }
    return Optional.of(
        Stream.of(Literal.FALSE, Literal.TRUE)
            .map(value -> unite(Objects.requireNonNull(byTag.get(value)), keys, context))
            .toList());
  }

  private static Expr valueOf(Column column, LogicalPlan plan) {
    return plan.operator() instanceof Project project
        ? LogicalPlanEditor.computedBy(project).stream()
            .filter(assignment -> assignment.column().equals(column))
            .map(Project.Assignment::value)
            .findAny()
            .orElseGet(() -> valueOf(column, plan.input()))
        : column;
  }

  private static Side unite(List<Side> parts, List<Column> like, TransformationContext context) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    List<Column> columns =
        like.stream().map(key -> context.newColumn(key.name(), key.type())).toList();
    UnionAll union = new UnionAll(columns, parts.stream().map(Side::keys).toList());
    return new Side(new LogicalPlan(union, parts.stream().map(Side::plan).toList()), columns);
  }

  private static LogicalPlan distinct(Side rows, List<Column> keys) {
    Project named =
        new Project(
            IntStream.range(0, keys.size())
                .mapToObj(i -> new Project.Assignment(keys.get(i), rows.keys().get(i)))
                .toList());
    return LogicalPlan.of(Aggregate.of(keys, List.of()), LogicalPlan.of(named, rows.plan()));
  }
}
