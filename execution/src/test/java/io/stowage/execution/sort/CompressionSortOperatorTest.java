package io.stowage.execution.sort;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.codec.CodingLevel;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.execution.memory.MemoryPool;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompressionSortOperatorTest {
  private static final List<Column> COLUMNS =
      List.of(new Column(1, "kind", DataType.BIGINT), new Column(2, "id", DataType.BIGINT));
  private static final List<DataType> TYPES = ColumnPositions.types(COLUMNS);

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(longs = {1, 1 << 30})
  void rowsStayTheSameAndTakeFewerBytes(long memory) {
    Random random = new Random(1);
    List<Batch> input = new ArrayList<>();
    for (int b = 0; b < 8; b++) {
      boolean[] nulls = new boolean[Batch.TARGET_ROWS];
      nulls[b] = true;
      input.add(
          Batch.of(
              nulls.length,
              LongVector.generate(
                  nulls.length, _ -> random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE),
              LongVector.generate(nulls.length, _ -> random.nextInt(1 << 17) - 500)
                  .withNulls(nulls)));
    }
    List<Batch> output = new ArrayList<>();
    MemoryPool pool = new MemoryPool(memory);
    try (TaskContext context = new TaskContext(pool, folder)) {
      try (var sort =
          new CompressionSortOperator(
              context, CodingLevel.ENTROPY, BatchOperator.of(COLUMNS, input))) {
        sort.forEachLent(batch -> output.add(batch.compact()));
      }
      assertThat(pool.used()).isZero();
    }

    assertThat(counted(output)).isEqualTo(counted(input));
    assertThat(bytes(output)).isLessThan(bytes(input) / 2);
  }

  private static Map<List<Value>, Long> counted(List<Batch> batches) {
    return batches.stream()
        .flatMap(batch -> batch.toRows(TYPES).stream())
        .collect(Collectors.groupingBy(row -> row, Collectors.counting()));
  }

  private static int bytes(List<Batch> batches) {
    return batches.stream()
        .mapToInt(batch -> new BlockCodec(TYPES).encode(batch, CodingLevel.ENTROPY).length)
        .sum();
  }
}
