package io.stowage.storage.write;

import static io.stowage.storage.fixture.TestStore.destination;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.Interval;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Point;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.Spread;
import io.stowage.model.stage.Destination;
import io.stowage.model.stage.Stage;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Direction;
import io.stowage.model.type.Value;
import io.stowage.storage.fixture.RandomRows;
import io.stowage.storage.fixture.TestStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TableWriterTest {
  private static final List<DataType> TYPES = List.of(DataType.BIGINT);
  private static final Scheme HASH = Scheme.hash(TYPES, 16);
  private static final Scheme RANGE =
      Scheme.of(
          new Routing.Range(TYPES, List.of(Direction.ASC)),
          List.of(Point.of(new Value.Whole(10)), Point.of(new Value.Whole(20))));

  private final TestStore store = new TestStore();

  @AfterEach
  void deleteStore() throws IOException {
    store.close();
  }

  @Test
  void eachRowGoesToItsDestinationInOrderWithinTheMemoryLimit() {
    List<WrittenFile> files;
    try (TableWriter writer = store.writer(sorted(HASH), all(HASH))) {
      writer.limitMemory(40_000);
      for (long from = 0; from < 200_000; from += 1000) {
        writer.write(numbers(LongStream.range(from, from + 1000).toArray()));
        assertThat(writer.retainedBytes()).isBetween(0L, 40_000L);
      }
      files = writer.finish().files();
    }
    Map<Interval, List<List<Value>>> expected =
        numbers(LongStream.range(0, 200_000).toArray()).toRows(TYPES).stream()
            .collect(
                Collectors.groupingBy(
                    row -> HASH.interval(HASH.partitionOf(HASH.routing().pointOf(row)))));
    Map<Interval, List<List<Value>>> actual = new HashMap<>();
    for (WrittenFile written : files) {
      actual
          .computeIfAbsent(written.file().interval(), _ -> new ArrayList<>())
          .addAll(store.read(sorted(HASH), written.file()));
    }
    assertThat(files.size()).isGreaterThan(HASH.partitions());
    assertThat(actual.equals(expected)).isTrue();
  }

  @Test
  void aDestinationWithoutRowsGetsNoFile() {
    Written written = store.writeAll(sorted(RANGE), all(RANGE), List.of(numbers(20, 9), numbers()));
    assertThat(written.files())
        .extracting(file -> file.file().interval())
        .containsExactly(RANGE.interval(0), RANGE.interval(2));
    assertThat(store.contents()).hasSize(2);
  }

  @Test
  void aMisroutedRowLeavesNoFile() {
    assertRefused(
        List.of(destination(RANGE.interval(1), 0)), "routed outside", numbers(10, 19), numbers(20));
  }

  @Test
  void aRowOutOfOrderLeavesNoFile() {
    assertRefused(all(RANGE), "out of order", numbers(1, 3, 2));
    assertRefused(all(RANGE), "out of order", numbers(1, 3), numbers(2));
  }

  @Test
  void aWriterThatFailedCannotFinish() {
    try (TableWriter writer = store.writer(sorted(RANGE), all(RANGE))) {
      assertThatThrownBy(() -> writer.write(numbers(2, 1))).isInstanceOf(StowageException.class);
      assertThatThrownBy(writer::finish).isInstanceOf(IllegalStateException.class);
    }
  }

  @Test
  void batchesOfAnUnpartitionedTableAreSpreadEvenly() {
    Written written =
        store.writeAll(
            TestStore.shape(TYPES),
            List.of(destination(Interval.ALL, 3), destination(Interval.ALL, 5)),
            List.of(numbers(1, 2, 3), numbers(4), numbers(5, 6)));
    assertThat(written.files()).extracting(file -> file.file().partition()).containsExactly(3, 5);
    assertThat(written.files()).extracting(file -> file.file().rows()).containsExactly(3L, 3L);
  }

  @Test
  void aSingleBatchFillsEveryPartitionOfAnUnpartitionedTable() {
    Written written =
        store.writeAll(
            TestStore.shape(TYPES),
            List.of(
                destination(Interval.ALL, 0),
                destination(Interval.ALL, 1),
                destination(Interval.ALL, 2)),
            List.of(numbers(1, 2, 3, 4)));
    assertThat(written.files()).extracting(file -> file.file().rows()).containsExactly(2L, 1L, 1L);
  }

  private void assertRefused(List<Destination> destinations, String problem, Batch... batches) {
    assertThatThrownBy(() -> store.writeAll(sorted(RANGE), destinations, List.of(batches)))
        .hasMessageContaining(problem)
        .hasFieldOrPropertyWithValue("state", SqlState.INTERNAL_ERROR);
    assertThat(store.contents()).isEmpty();
  }

  private static Batch numbers(long... values) {
    return Batch.of(values.length, LongVector.of(values));
  }

  private static List<Destination> all(Scheme scheme) {
    return IntStream.range(0, scheme.partitions())
        .mapToObj(p -> destination(scheme.interval(p), 0))
        .toList();
  }

  private static Stage.Shape sorted(Scheme scheme) {
    return new Stage.Shape(
        RandomRows.fields(TYPES),
        new Layout(
            new Spread.Partitioned(scheme, List.of(0), scheme),
            List.of(new SortField(0, Direction.ASC))));
  }
}
