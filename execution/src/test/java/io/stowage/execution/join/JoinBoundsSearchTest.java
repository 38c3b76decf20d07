package io.stowage.execution.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.RandomVectors;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.sample.TestOperatorStreams;
import io.stowage.execution.sample.TestTaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.MergeJoin;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class JoinBoundsSearchTest {
  private static final List<ScalarFunction> COMPARISONS =
      List.of(
          ScalarFunction.LESS,
          ScalarFunction.LESS_OR_EQUAL,
          ScalarFunction.GREATER,
          ScalarFunction.GREATER_OR_EQUAL,
          ScalarFunction.EQUAL);

  /** COALESCE hides the bounds, so the second join tests every pair. */
  @Property(tries = 300)
  void aSearchFindsWhatTestingEveryPairFinds(@ForAll long seed) {
    RandomVectors samples = new RandomVectors(seed);
    DataType type = samples.pick(RandomVectors.TYPES);
    List<Value> values = samples.values(type, samples.pick(List.of(3, 100)));
    List<List<Column>> columns = List.of(columns(0, type), columns(10, type));
    Supplier<List<Value>> row =
        () ->
            List.of(new Value.Whole(samples.below(2)), samples.pick(values), samples.pick(values));
    List<List<List<Value>>> rows =
        Stream.generate(
                () ->
                    Stream.generate(row)
                        .limit(150)
                        .sorted(Comparator.comparing(List::getFirst, Value::compare))
                        .toList())
            .limit(2)
            .toList();
    Supplier<Expr> branch =
        () ->
            Expr.and(
                Stream.generate(() -> bound(samples, columns))
                    .limit(1 + samples.below(3))
                    .toList());
    Expr condition =
        samples.below(2) == 0
            ? branch.get()
            : FunctionCall.predicate(ScalarFunction.OR, branch.get(), branch.get());
    JoinKind kind = samples.pick(List.of(JoinKind.values()));
    boolean keyed = samples.below(2) == 0;
    Function<Expr, Map<List<Value>, Long>> joined =
        residual -> {
          Join join =
              new Join(
                  kind,
                  keyed
                      ? List.of(
                          new Join.Key(
                              columns.getFirst().getFirst(), columns.getLast().getFirst(), false))
                      : List.of(),
                  residual,
                  columns.stream().limit(kind.isFilter() ? 1 : 2).flatMap(List::stream).toList());
          BatchOperator left =
              TestOperatorStreams.source(samples, columns.getFirst(), rows.getFirst());
          BatchOperator right =
              TestOperatorStreams.source(samples, columns.getLast(), rows.getLast());
          try (TestTaskContext scratch =
              new TestTaskContext(samples.pick(List.of(20_000L, TestOperatorStreams.PLENTY)))) {
            BatchOperator operator =
                keyed && samples.below(2) == 0
                    ? new MergeJoinOperator(
                        scratch.context(),
                        new MergeJoin(join, List.of(SortDirection.ASC)),
                        left,
                        right)
                    : new HashJoinOperator(
                        scratch.context(),
                        new HashJoin(join, samples.pick(List.of(JoinSide.values()))),
                        left,
                        right,
                        false);
            return TestOperatorStreams.multiset(TestOperatorStreams.rows(operator));
          }
        };
    assertThat(
            joined
                .apply(condition)
                .equals(
                    joined.apply(
                        FunctionCall.predicate(ScalarFunction.COALESCE, condition, Literal.FALSE))))
        .as("%s join on %s", kind, condition)
        .isTrue();
  }

  /** Testing all 10^11 pairs would never end. The first interval covers all the others. */
  @Test
  void oneLongIntervalDoesNotSlowTheSearch() {
    int rows = 300_000;
    Column point = new Column(1, "point", DataType.BIGINT);
    Column low = new Column(2, "low", DataType.BIGINT);
    Column high = new Column(3, "high", DataType.BIGINT);
    Expr within =
        Expr.and(
            List.of(
                FunctionCall.predicate(ScalarFunction.LESS_OR_EQUAL, low, point),
                FunctionCall.predicate(ScalarFunction.LESS, point, high)));
    AtomicLong found = new AtomicLong();
    try (TestTaskContext scratch = new TestTaskContext(TestOperatorStreams.PLENTY)) {
      TestOperatorStreams.drain(
          new HashJoinOperator(
              scratch.context(),
              new HashJoin(
                  new Join(JoinKind.INNER, List.of(), within, List.of(point)), JoinSide.RIGHT),
              TestOperatorStreams.series(List.of(point), rows, i -> i),
              TestOperatorStreams.series(
                  List.of(low, high), rows, i -> i, i -> i == 0 ? rows : i + 1),
              false),
          batch -> found.addAndGet(batch.rows()));
    }
    assertThat(found).hasValue(2L * rows - 1);
  }

  private static List<Column> columns(int firstId, DataType type) {
    return List.of(
        new Column(firstId, "key", DataType.BIGINT),
        new Column(firstId + 1, "a", type),
        new Column(firstId + 2, "b", type));
  }

  private static Expr bound(RandomVectors samples, List<List<Column>> columns) {
    List<Column> sides = columns.stream().map(side -> side.get(1 + samples.below(2))).toList();
    Expr comparison =
        FunctionCall.predicate(samples.pick(COMPARISONS), sides.getFirst(), sides.getLast());
    return samples.below(3) > 0
        ? comparison
        : FunctionCall.predicate(
            ScalarFunction.OR,
            FunctionCall.predicate(ScalarFunction.IS_NULL, samples.pick(sides)),
            comparison);
  }
}
