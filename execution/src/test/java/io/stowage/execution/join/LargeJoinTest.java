package io.stowage.execution.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.sample.TestOperatorStreams;
import io.stowage.execution.sample.TestTaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.MergeJoin;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LargeJoinTest {
  private static final int ROWS = 700_000;

  /** A tenth of one input. */
  private static final long MEMORY = 2L * Long.BYTES * ROWS / 10;

  private static final List<Column> LEFT = List.of(bigint(0), bigint(1));
  private static final List<Column> RIGHT = List.of(bigint(2), bigint(3));
  private static final Join JOIN =
      new Join(
          JoinKind.INNER,
          List.of(new Join.Key(LEFT.get(0), RIGHT.get(0), false)),
          Literal.TRUE,
          List.of(LEFT.get(1), RIGHT.get(1)));

  @Test
  void aBuildSideOfTenTimesTheMemoryKeepsTheProbesOrder() {
    try (TestTaskContext scratch = new TestTaskContext(MEMORY)) {
      BatchOperator left =
          TestOperatorStreams.series(LEFT, ROWS, i -> (ROWS - 1 - i) * 1001, i -> i);
      BatchOperator right = TestOperatorStreams.series(RIGHT, ROWS, i -> i * 1001, i -> i);
      List<long[]> result =
          read(
              new HashJoinOperator(
                  scratch.context(), new HashJoin(JOIN, JoinSide.RIGHT), left, right, true));
      assertThat(Arrays.mismatch(result.get(0), LongStream.range(0, ROWS).toArray())).isNegative();
      assertThat(
              Arrays.mismatch(
                  result.get(1), LongStream.range(0, ROWS).map(i -> ROWS - 1 - i).toArray()))
          .isNegative();
      assertThat(scratch.context().counters().spilledBytes()).isPositive();
      assertThat(scratch.pool().peak()).isLessThan(MEMORY * 3 / 2);
    }
  }

  @Test
  void aSortedProbeIsNotSortedAgainThoughTheBuildSideDoesNotFit() {
    try (TestTaskContext scratch = new TestTaskContext(16 << 20)) {
      BatchOperator left = TestOperatorStreams.series(LEFT, ROWS, i -> i, i -> i);
      BatchOperator right =
          TestOperatorStreams.series(RIGHT, ROWS, i -> i * 432_631 % ROWS, i -> i * 432_631 % ROWS);
      BatchOperator join =
          HashJoinOperator.ofProbeInOrder(
              scratch.context(),
              new HashJoin(JOIN, JoinSide.RIGHT),
              List.of(left, right),
              List.of(SortKey.ascending(LEFT.getFirst())),
              true);

      for (long[] column : read(join)) {
        assertThat(Arrays.mismatch(column, LongStream.range(0, ROWS).toArray())).isNegative();
      }
      assertThat(scratch.context().counters().sortedRows()).isZero();
    }
  }

  @Test
  void aTableThatJustDoesNotFitSpillsLittleOfALargeProbe() {
    int probeRows = 8 * ROWS;
    try (TestTaskContext scratch = new TestTaskContext(64 << 20)) {
      BatchOperator left =
          TestOperatorStreams.series(LEFT, probeRows, i -> i % ROWS * 1001, i -> i);
      BatchOperator right = TestOperatorStreams.series(RIGHT, ROWS, i -> i * 1001, i -> i);
      List<long[]> result =
          read(
              new HashJoinOperator(
                  scratch.context(), new HashJoin(JOIN, JoinSide.RIGHT), left, right, false));
      long[] probed = result.getFirst();
      assertThat(Arrays.mismatch(result.get(1), Arrays.stream(probed).map(i -> i % ROWS).toArray()))
          .isNegative();
      long[] inOrder = LongStream.range(0, probeRows).toArray();
      assertThat(Arrays.mismatch(probed, inOrder)).as("some rows had to wait").isNotNegative();
      Arrays.sort(probed);
      assertThat(Arrays.mismatch(probed, inOrder)).isNegative();
      assertThat(scratch.context().spilledBytes()).isLessThan(probeRows);
    }
  }

  @Test
  void oneKeyOfTenTimesTheMemoryJoinsByHashAndByMerge() {
    for (boolean merge : List.of(false, true)) {
      try (TestTaskContext scratch = new TestTaskContext(MEMORY)) {
        BatchOperator left = TestOperatorStreams.series(LEFT, 6, i -> i / 2, i -> i);
        BatchOperator right = TestOperatorStreams.series(RIGHT, ROWS, _ -> 1, i -> i);
        List<long[]> result =
            read(
                merge
                    ? new MergeJoinOperator(
                        scratch.context(),
                        new MergeJoin(JOIN, List.of(SortDirection.ASC)),
                        left,
                        right)
                    : new HashJoinOperator(
                        scratch.context(), new HashJoin(JOIN, JoinSide.RIGHT), left, right, true));
        assertThat(
                Arrays.mismatch(
                    result.get(0), LongStream.range(0, 2 * ROWS).map(i -> 2 + i / ROWS).toArray()))
            .isNegative();
        Arrays.sort(result.get(1), 0, ROWS);
        Arrays.sort(result.get(1), ROWS, 2 * ROWS);
        assertThat(
                Arrays.mismatch(
                    result.get(1), LongStream.range(0, 2 * ROWS).map(i -> i % ROWS).toArray()))
            .isNegative();
        assertThat(scratch.context().counters().spilledBytes()).isPositive();
        assertThat(scratch.pool().peak()).isLessThan(MEMORY * 3 / 2);
      }
    }
  }

  @Test
  void aSemiJoinFindsAMatchThatComesManyBatchesIntoOneRowsCandidates() {
    Expr residual = FunctionCall.predicate(ScalarFunction.LESS, LEFT.get(1), RIGHT.get(1));
    Join semi = new Join(JoinKind.SEMI, JOIN.keys(), residual, List.of(LEFT.get(1)));
    try (TestTaskContext scratch = new TestTaskContext(TestOperatorStreams.PLENTY)) {
      BatchOperator left = TestOperatorStreams.series(LEFT, 4, _ -> 1, i -> i * 9_000);
      BatchOperator right = TestOperatorStreams.series(RIGHT, 20_000, _ -> 1, i -> i);
      List<long[]> result =
          read(
              new HashJoinOperator(
                  scratch.context(), new HashJoin(semi, JoinSide.RIGHT), left, right, true));
      assertThat(result.getFirst()).containsExactly(0, 9_000, 18_000);
    }
  }

  @Test
  void anEmptyBuildSideLeavesTheProbeUnread() {
    try (TestTaskContext scratch = new TestTaskContext(MEMORY)) {
      BatchOperator left = TestOperatorStreams.series(LEFT, 1, i -> i, i -> i);
      BatchOperator right = BatchOperator.of(RIGHT, List.of());
      assertThat(
              TestOperatorStreams.rows(
                  new HashJoinOperator(
                      scratch.context(), new HashJoin(JOIN, JoinSide.RIGHT), left, right, false)))
          .isEmpty();
      assertThat(left.next()).isNotNull();
    }
  }

  private static List<long[]> read(BatchOperator join) {
    List<Batch> batches = new ArrayList<>();
    TestOperatorStreams.drain(join, batches::add);
    return Batch.concat(batches).columns().stream()
        .map(column -> Arrays.copyOf(((LongVector) column).values(), column.size()))
        .toList();
  }

  private static Column bigint(int id) {
    return new Column(id, "c", DataType.BIGINT);
  }
}
