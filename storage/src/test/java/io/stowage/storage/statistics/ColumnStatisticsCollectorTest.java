package io.stowage.storage.statistics;

import static io.stowage.storage.fixture.RandomRowGenerator.TYPES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.stage.DistinctSketch;
import io.stowage.model.stage.WrittenFieldStatistics;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.storage.fixture.FileStoreFixture;
import io.stowage.storage.fixture.RandomRowGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColumnStatisticsCollectorTest {
  private final FileStoreFixture store = new FileStoreFixture();

  @AfterEach
  void deleteStore() throws IOException {
    store.close();
  }

  /** The sketch's standard error is 4.6%. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 40, 700, 3000, 20_000, 150_000})
  void countsAreExactAndEstimatesClose(int rows) {
    Batch all = RandomRowGenerator.batch(new Random(rows), TYPES, rows);
    List<WrittenFieldStatistics> summaries = summarize(TYPES, all);
    for (int c = 0; c < TYPES.size(); c++) {
      Vector column = all.column(c);
      DataType type = TYPES.get(c);
      TreeSet<Value> values = new TreeSet<>(Value::compare);
      IntStream.range(0, rows)
          .filter(row -> !column.isNull(row))
          .forEach(row -> values.add(column.value(row, type)));
      FieldStatistics statistics = summaries.get(c).statistics();
      assertThat(statistics.nulls()).isEqualTo(column.nullCount());
      assertThat(statistics.bytes()).isEqualTo(column.weight(type));
      assertThat(statistics.distinct())
          .as("%s", type)
          .isCloseTo(values.size(), within(1L + values.size() / 6));
      if (!values.isEmpty()
          && !(type.equals(DataType.TEXT) && statistics.min().equals(Value.NULL))) {
        assertThat(Value.compare(statistics.min(), values.first())).isZero();
        assertThat(Value.compare(statistics.max(), values.last())).isZero();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 1000, 86_400_000_000L, 1L << 32, (1L << 32) + 1})
  void sketchesOfOverlappingTasksMerge(long step) {
    List<DistinctSketch> parts = new ArrayList<>();
    for (int task = 0; task < 4; task++) {
      long[] values =
          LongStream.range(task * 50_000L, task * 50_000L + 100_000).map(i -> i * step).toArray();
      parts.add(new DistinctSketch(summarize(values).distinctValues()));
    }
    assertThat(DistinctSketch.union(parts).estimate()).isCloseTo(250_000, withinPercentage(15));
  }

  @Test
  void valuesThatComeAfterManyPagesOfFewAreCounted() {
    long[] values =
        LongStream.range(0, 200_000).map(i -> i > 100_000 && i % 10 == 0 ? i : i % 7).toArray();
    assertThat(summarize(values).statistics().distinct()).isCloseTo(10_000, withinPercentage(15));
  }

  @Test
  void findsAKeyThatHoldsAThirdOfTheRows() {
    long[] values = LongStream.range(0, 300_000).map(i -> i % 3 == 1 ? -7 : i).toArray();
    assertThat(summarize(values).statistics().heavy())
        .singleElement()
        .satisfies(
            heavy -> {
              assertThat(heavy.value()).isEqualTo(new Value.Whole(-7));
              assertThat(heavy.rows()).isCloseTo(100_000, withinPercentage(35));
            });
  }

  private WrittenFieldStatistics summarize(long[] values) {
    return summarize(List.of(DataType.BIGINT), Batch.of(values.length, LongVector.of(values)))
        .getFirst();
  }

  private List<WrittenFieldStatistics> summarize(List<DataType> types, Batch rows) {
    return store
        .writeAll(
            FileStoreFixture.shape(types),
            List.of(FileStoreFixture.destination(RoutingInterval.ALL, 0)),
            List.of(rows))
        .summaries();
  }
}
