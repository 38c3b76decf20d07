package io.stowage.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.execution.sample.TestOperatorStreams;
import io.stowage.execution.sample.TestRowSet;
import io.stowage.execution.sample.TestTaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.type.DataType;
import java.util.List;
import org.junit.jupiter.api.Test;

class TableOverflowTest {
  private static final int ROWS = 400_000;

  private static long estimatedKeys(long memory) {
    List<Column> key = List.of(TestRowSet.column(1, DataType.BIGINT));
    try (var scratch = new TestTaskContext(memory);
        var overflow = new TableOverflow(scratch.context(), key, key, 0)) {
      TestOperatorStreams.drain(
          TestOperatorStreams.series(key, ROWS, row -> row / 2),
          batch -> overflow.addRows(batch, batch));
      return overflow.estimateKeys(key);
    }
  }

  @Test
  void keysAreCountedOnlyAsFarAsThePoolAllows() {
    assertThat(estimatedKeys(TestOperatorStreams.PLENTY)).isBetween(150_000L, 250_000L);
    assertThat(estimatedKeys(1 << 16)).isEqualTo(ROWS);
  }
}
