package io.stowage.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.LongVector;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.sample.TestOperatorStreams;
import io.stowage.execution.sample.TestRowSet;
import io.stowage.execution.sample.TestTaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Fold;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FoldOperatorTest {
  private static final int ROWS = 300_000;
  private static final int BUSY_FROM = 100_000;
  private static final int BUSY_ROWS = 50_000;
  private static final Column KEY = TestRowSet.column(1, DataType.BIGINT);
  private static final Column VALUE = TestRowSet.column(2, DataType.BIGINT);
  private static final Column REPEATS = TestRowSet.column(3, DataType.BIGINT);

  private static boolean isBusy(long row) {
    return row >= BUSY_FROM && row < BUSY_FROM + BUSY_ROWS;
  }

  private static long key(long row) {
    return isBusy(row) ? BUSY_FROM : row;
  }

  @Test
  void busyKeyIsFoldedDuringAPause() {
    List<Column> columns = List.of(KEY, VALUE, REPEATS);
    Map<List<Long>, Long> expected = new HashMap<>();
    LongStream.range(0, ROWS)
        .forEach(row -> expected.merge(List.of(key(row), row % 7), 1L, Long::sum));
    Map<List<Long>, Long> found = new HashMap<>();
    List<Long> keys = new ArrayList<>();

    try (var scratch = new TestTaskContext(TestOperatorStreams.PLENTY)) {
      BatchOperator fold =
          new FoldOperator(
              scratch.context(),
              new Fold(List.of(KEY, VALUE), List.of(), Optional.of(REPEATS)),
              TestOperatorStreams.series(
                  columns, ROWS, FoldOperatorTest::key, row -> row % 7, _ -> 0),
              true);
      fold.allowReuse();
      TestOperatorStreams.drain(
          fold,
          batch -> {
            LongVector repeats = (LongVector) batch.column(2);
            for (int row = 0; row < batch.rows(); row++) {
              keys.add(((LongVector) batch.column(0)).get(row));
              found.merge(
                  List.of(keys.getLast(), ((LongVector) batch.column(1)).get(row)),
                  1 + (repeats.isNull(row) ? 0 : repeats.get(row)),
                  Long::sum);
            }
          });
    }

    assertThat(found.equals(expected)).as("each row is counted once").isTrue();
    assertThat(keys).isSorted();
    assertThat(keys.size()).isLessThan(ROWS - BUSY_ROWS + 100);
  }
}
