package io.stowage.worker.text;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.execution.memory.MemoryPool;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.protocol.engine.EncodedResultRows;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.worker.core.TestStageRunner;
import io.stowage.worker.output.TaskOutputBuffer;
import io.stowage.worker.output.TaskOutputMemoryBudget;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResultRowFormatterTest {
  @Test
  void theQuickWayAgreesWithTheGeneralOne() {
    Random random = new Random(1);
    List<Long> numbers =
        new ArrayList<>(List.of(0L, -1L, Long.MIN_VALUE, Long.MAX_VALUE, 999_999_999_999_999_999L));
    random.longs(3000).map(n -> n >> random.nextInt(64)).forEach(numbers::add);
    check(DataType.BIGINT, numbers.stream().map(Value.Whole::new));
    check(DataType.BOOLEAN, Stream.of(Value.TRUE, Value.FALSE));
    check(DataType.DATE, numbers.stream().map(n -> new Value.Whole(n % 2_400_000 + 600_000)));
    check(
        DataType.TIMESTAMP,
        numbers.stream().map(n -> new Value.Whole(n % 200_000_000_000_000_000L)));
    check(
        DataType.TIMESTAMP,
        random.longs(500, -9999, 9999).mapToObj(n -> new Value.Whole(n * 250_000)));
    check(
        DataType.DOUBLE,
        Stream.of(0.1, Double.NaN, -0.0, 0.0, 1e-4, 9e-5, 1e15, 1e15 - 1, 1e14 - 0.01)
            .map(Value.Real::new));
    check(
        DataType.DOUBLE,
        numbers.stream().map(n -> new Value.Real(n / Math.pow(10, random.nextInt(20)))));
    check(
        DataType.BIGINT,
        LongStream.iterate(1, n -> n * 10)
            .limit(19)
            .boxed()
            .flatMap(n -> Stream.of(n - 1, n))
            .map(Value.Whole::new));
    check(DataType.TEXT, Stream.of("", "größe", "x".repeat(9000)).map(Value.Text::new));
    for (int scale : List.of(0, 2, 18, 38)) {
      check(
          DataType.decimal(38, scale),
          numbers.stream().map(n -> new Value.Exact(BigDecimal.valueOf(n, scale))));
      check(
          DataType.decimal(18, scale % 19),
          numbers.stream().map(n -> new Value.Exact(BigDecimal.valueOf(n / 10, scale % 19))));
    }
  }

  @Test
  void pagesOfNullsStaySmall() {
    List<DataType> types = Collections.nCopies(100, DataType.BOOLEAN);
    Batch nulls = Batch.allNull(types, 100);
    try (TaskOutputBuffer piece =
        new TaskOutputBuffer(
            types,
            new TaskOutputMemoryBudget(new MemoryPool(1 << 30), Path.of("unused")),
            () -> {})) {
      Collections.nCopies(100, nulls).forEach(piece::append);
      piece.finish();
      List<EncodedResultRows> pages =
          IntStream.range(0, piece.pages())
              .mapToObj(page -> ResultRowFormatter.page(piece, page, ResultRowFormat.VALUES).rows())
              .toList();
      assertThat(pages).allMatch(page -> page.values().size() < 1 << 19);
      assertThat(pages.stream().mapToInt(EncodedResultRows::rows).sum()).isEqualTo(10_000);
    }
  }

  private static void check(DataType type, Stream<? extends Value> present) {
    List<Value> values = Stream.concat(Stream.of(Value.NULL), present).toList();
    Batch batch = Batch.of(values.size(), Vector.of(type, values));
    ByteBuffer written =
        ByteBuffer.wrap(
            ResultRowFormatter.of(List.of(type), List.of(batch), ResultRowFormat.VALUES)
                .values()
                .toArray());
    for (Value value : values) {
      assertThat(TestStageRunner.value(written))
          .isEqualTo(value.equals(Value.NULL) ? "null" : ValueTextFormat.format(type, value));
    }
    assertThat(written.remaining()).isZero();
  }
}
