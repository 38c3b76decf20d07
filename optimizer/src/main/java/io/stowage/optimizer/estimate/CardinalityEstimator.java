package io.stowage.optimizer.estimate;

import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PartialAggregate;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Unnest;
import io.stowage.model.plan.Window;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Estimates the output of each logical operator from the estimates of its inputs. */
public final class CardinalityEstimator {
  /** Even a semi or anti join that seems to keep nothing is taken to keep this share. */
  private static final double LEAST_KEPT = 0.05;

  /** A guess, which serves until the rounds have been run and measured. */
  public static final int ROWS_OF_RECURSION = 10_000;

  private CardinalityEstimator() {}

  /** What a scan reads, before its filter. */
  public static OutputEstimate table(Scan scan, TableStatistics table) {
    return OutputEstimate.of(
        (double) table.rows(),
        scan.columns(),
        column ->
            ColumnEstimate.of(
                table.ofField(scan.fields().get(scan.columns().indexOf(column))), table.rows()));
  }

  public static OutputEstimate materialized(
      MaterializedScan scan, List<Column> materializedColumns, OutputEstimate materialized) {
    OutputEstimate read =
        OutputEstimate.of(
            materialized.rows(),
            scan.columns(),
            column ->
                materialized.column(
                    materializedColumns.get(scan.positions().get(scan.columns().indexOf(column)))));
    // Readers that rename the columns may be joined to each other.
    return materializedColumns.containsAll(scan.columns()) ? read : read.asSource();
  }

  /** Rows that differ in every column. */
  public static OutputEstimate distinctRows(long rows, List<Column> columns) {
    return OutputEstimate.of(
        (double) rows, columns, column -> ColumnEstimate.guess(column.type(), (double) rows));
  }

  public static OutputEstimate filter(Expr condition, List<Column> columns, OutputEstimate input) {
    double rows = input.rows() * SelectivityEstimator.of(condition, input::column);
    Map<Column, List<Expr>> tests = new HashMap<>();
    for (Expr conjunct : condition.conjuncts()) {
      testsOfSingleColumns(conjunct)
          .forEach(
              (column, test) -> tests.computeIfAbsent(column, _ -> new ArrayList<>()).add(test));
    }
    return OutputEstimate.of(
        rows,
        columns,
        column -> {
          List<Expr> own = tests.getOrDefault(column, List.of());
          double kept = SelectivityEstimator.of(Expr.and(own), input::column);
          ColumnEstimate before = input.column(column);
          return before
              .withDistinct(Math.min(rows, before.distinct() * kept))
              .within(own)
              .withDistinct(hotValues(condition, column));
        });
  }

  /**
   * What a conjunct says of each column alone. {@code a = 1 OR (a = 2 AND b = 3)} leaves two of a.
   */
  private static Map<Column, Expr> testsOfSingleColumns(Expr conjunct) {
    List<Column> read = conjunct.columns().distinct().toList();
    if (read.size() == 1) {
      return Map.of(read.getFirst(), conjunct);
    }
    List<Expr> disjuncts = conjunct.disjuncts();
    Map<Column, List<Expr>> branches = new HashMap<>();
    for (Expr disjunct : disjuncts.size() > 1 ? disjuncts : List.<Expr>of()) {
      Map<Column, Expr> tests = new HashMap<>();
      for (Expr part : disjunct.conjuncts()) {
        testsOfSingleColumns(part)
            .forEach(
                (column, test) -> tests.merge(column, test, (a, b) -> Expr.and(List.of(a, b))));
      }
      tests.forEach(
          (column, test) -> branches.computeIfAbsent(column, _ -> new ArrayList<>()).add(test));
    }
    Map<Column, Expr> inEvery = new HashMap<>();
    branches.forEach(
        (column, tests) -> {
          if (tests.size() == disjuncts.size()) {
            inEvery.put(column, new FunctionCall(ScalarFunction.OR, tests, DataType.BOOLEAN));
          }
        });
    return inEvery;
  }

  /** How many values a column keeps, if the condition picks its hot ones by their hashes. */
  private static double hotValues(Expr condition, Column column) {
    return (condition instanceof FunctionCall in
            && in.function() == ScalarFunction.IN
            && in.argument(0) instanceof FunctionCall hash
            && hash.function() == ScalarFunction.KEY_HASH
            && hash.arguments().contains(column))
        ? in.arguments().size() - 1
        : Double.MAX_VALUE;
  }

  public static OutputEstimate project(Project project, OutputEstimate input) {
    Map<Column, ColumnEstimate> values = new HashMap<>();
    project
        .assignments()
        .forEach(a -> values.put(a.column(), ExpressionEstimator.of(a.value(), input)));
    return OutputEstimate.of(
        input.rows(), project.columns(List.of()), c -> Objects.requireNonNull(values.get(c)));
  }

  /** The number of elements is guessed from the bytes of the first array. */
  public static OutputEstimate unnest(Unnest unnest, OutputEstimate input) {
    double elementBytes = unnest.elements().getFirst().type().isByteString() ? 8 : 4;
    double rows =
        input.rows()
            * Math.max(3, input.column(unnest.sources().getFirst()).bytes() / elementBytes);
    return OutputEstimate.of(
        rows,
        unnest.columns(List.of()),
        column ->
            unnest.kept().contains(column)
                ? input.column(column).withDistinct(input.rows())
                : ColumnEstimate.guess(column.type(), input.rows()));
  }

  public static OutputEstimate expand(Expand expand, OutputEstimate input) {
    return OutputEstimate.of(
        input.rows() * expand.variants().size(),
        expand.columns(List.of()),
        column -> {
          int position = expand.varied().indexOf(column);
          return position < 0
              ? input.column(column)
              : ColumnEstimate.guess(
                  column.type(),
                  expand.variants().stream()
                      .map(v -> v.get(position))
                      .distinct()
                      .mapToDouble(v -> ExpressionEstimator.of(v, input).distinct())
                      .sum());
        });
  }

  public static OutputEstimate join(Join join, OutputEstimate left, OutputEstimate right) {
    Function<Column, ColumnEstimate> either =
        column -> (left.has(column) ? left : right).column(column);
    JoinKeySelectivity match = new JoinKeySelectivity();
    Map<Column, Double> shared = new HashMap<>();
    double covered = 1;
    for (Join.Key key : join.keys()) {
      double leftValues = left.column(key.left()).distinct();
      double rightValues = right.column(key.right()).distinct();
      match.add(leftValues, rightValues);
      covered = Math.min(covered, Math.min(rightValues, right.rows()) / leftValues);
      if (join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI) {
        shared.put(key.left(), rightValues);
        shared.put(key.right(), leftValues);
      }
    }
    double residual = SelectivityEstimator.of(join.residual(), either);
    double pairs = left.rows() * right.rows() * match.share(left.rows(), right.rows()) * residual;
    double matched = Math.min(covered, pairs / left.rows());
    double rows =
        switch (join.kind()) {
          case INNER -> pairs;
          case LEFT -> Math.max(pairs, left.rows());
          case RIGHT -> Math.max(pairs, right.rows());
          case FULL -> Math.max(pairs, Math.max(left.rows(), right.rows()));
          case SEMI -> left.rows() * matched;
          case ANTI -> left.rows() * Math.max(LEAST_KEPT, 1 - matched);
        };
    return OutputEstimate.of(
        rows,
        join.output(),
        column -> either.apply(column).withDistinct(shared.getOrDefault(column, Double.MAX_VALUE)));
  }

  /** The rows of an aggregate with this many groups. */
  public static OutputEstimate aggregate(Aggregate aggregate, double groups, OutputEstimate input) {
    // It takes 1 + 2 + ... + n rows to make n different counts.
    double counts = Math.sqrt(2 * input.rows());
    return OutputEstimate.of(
        groups,
        aggregate.columns(List.of()),
        column ->
            aggregate.keys().contains(column)
                ? input.column(column).withoutRepeats().withDistinct(groups)
                : ColumnEstimate.guess(
                    column.type(), isCount(column, aggregate) ? Math.min(groups, counts) : groups));
  }

  private static boolean isCount(Column column, Aggregate aggregate) {
    return aggregate.calls().stream()
        .anyMatch(
            call -> call.output().equals(column) && call.function() == AggregateFunction.COUNT);
  }

  /**
   * The total output of all tasks' partial aggregates: their states, or their input if that is
   * smaller.
   */
  public static OutputEstimate states(
      PartialAggregate partial, OutputEstimate input, OutputEstimate groups) {
    Aggregate aggregate = partial.aggregate();
    List<Column> shipped = new ArrayList<>(partial.columns(List.of()));
    Set<Column> folded = new HashSet<>(aggregate.inputs());
    aggregate.keys().forEach(folded::remove);
    shipped.removeAll(folded);
    OutputEstimate states = OutputEstimate.of(groups.rows(), shipped, groups::column);
    return states.bytes() < input.bytes() ? states : input;
  }

  /**
   * The output of a window with this many partitions. A rank goes up to the size of one partition.
   */
  public static OutputEstimate window(
      Window window, List<Column> columns, double partitions, OutputEstimate input) {
    double size = input.rows() / partitions;
    Set<Column> ranks =
        window.calls().stream()
            .filter(call -> call instanceof WindowCall.Ranking && call.output().type().isInteger())
            .map(WindowCall::output)
            .collect(Collectors.toSet());
    ColumnEstimate rank =
        new ColumnEstimate(
            size, 0, Long.BYTES, Optional.of(new ColumnEstimate.MinMax(1, size + 1)), Map.of());
    return OutputEstimate.of(
        input.rows(), columns, column -> ranks.contains(column) ? rank : input.column(column));
  }

  /** The input's rows with new columns, about which nothing is known. */
  public static OutputEstimate extended(List<Column> columns, OutputEstimate input) {
    return OutputEstimate.of(input.rows(), columns, input::column);
  }

  public static OutputEstimate limit(Limit limit, List<Column> columns, OutputEstimate input) {
    double rows = Math.min((double) limit.count(), input.rows() - limit.offset());
    return OutputEstimate.of(rows, columns, column -> input.column(column).withDistinct(rows));
  }

  public static OutputEstimate union(UnionAll union, List<OutputEstimate> inputs) {
    double rows = inputs.stream().mapToDouble(OutputEstimate::rows).sum();
    return OutputEstimate.of(
        rows,
        union.columns(),
        column -> {
          int position = union.columns().indexOf(column);
          double distinct = inputs.size();
          double nulls = 0;
          double bytes = 0;
          for (int i = 0; i < inputs.size(); i++) {
            ColumnEstimate source = inputs.get(i).column(union.sources().get(i).get(position));
            distinct = Math.max(distinct, source.distinct());
            nulls += source.nullShare() * inputs.get(i).rows();
            bytes += source.bytes() * inputs.get(i).rows();
          }
          return new ColumnEstimate(
              distinct, nulls / rows, bytes / rows, Optional.empty(), Map.of());
        });
  }
}
