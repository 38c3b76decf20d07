package io.stowage.storage.write;

import static io.stowage.storage.fixture.FileStoreFixture.destination;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.WriteDestination;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import io.stowage.storage.fixture.FileStoreFixture;
import io.stowage.storage.fixture.RandomRowGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
          new Routing.Range(TYPES, List.of(SortDirection.ASC)),
          List.of(RoutingPoint.of(new Value.Whole(10)), RoutingPoint.of(new Value.Whole(20))));

  private final FileStoreFixture store = new FileStoreFixture();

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
    Map<RoutingInterval, List<List<Value>>> expected =
        numbers(LongStream.range(0, 200_000).toArray()).toRows(TYPES).stream()
            .collect(
                Collectors.groupingBy(
                    row -> HASH.interval(HASH.partitionOf(HASH.routing().pointOf(row)))));
    Map<RoutingInterval, List<List<Value>>> actual = new HashMap<>();
    for (WrittenFile written : files) {
      actual
          .computeIfAbsent(written.file().interval(), _ -> new ArrayList<>())
          .addAll(store.read(sorted(HASH), written.file()));
    }
    assertThat(files.size()).isGreaterThan(HASH.partitions());
    assertThat(actual.equals(expected)).isTrue();
  }

  @Test
  void theLastSortKeyOfEachOpenFileCountsAsMemory() {
    List<DataType> types = List.of(DataType.BIGINT, DataType.TEXT);
    Stage.FieldsAndLayout shape =
        new Stage.FieldsAndLayout(
            RandomRowGenerator.fields(types),
            new Layout(
                new TablePartitioning.Partitioned(HASH, List.of(0), HASH),
                List.of(new SortField(1, SortDirection.ASC))));
    Vector text = Vector.constant(DataType.TEXT, new Value.Text("x".repeat(200_000)), 1);
    try (TableWriter writer = store.writer(shape, all(HASH))) {
      writer.limitMemory(1_000_000);
      for (long key = 0; key < 100; key++) {
        writer.write(Batch.of(1, LongVector.of(key), text));
      }

      // The keys of sixteen open files would take three times the limit.
      assertThat(writer.finish().files().size()).isGreaterThan(HASH.partitions());
    }
  }

  @Test
  void furtherFilesOfOnePartitionCountTowardsTheLimit() {
    Scheme many = Scheme.hash(TYPES, 50_000);
    RoutingInterval own =
        many.interval(many.partitionOf(many.routing().pointOf(List.of(new Value.Whole(1)))));
    try (TableWriter writer = store.writer(sorted(many), List.of(destination(own, 0)))) {
      writer.limitMemory(0);
      assertThatThrownBy(() -> IntStream.range(0, 100).forEach(_ -> writer.write(numbers(1))))
          .hasMessageContaining("250000 files");
    }
  }

  @Test
  void aSliceOfAWideTableTakesTenYearsOfDaysButNotAFileForEveryRow() {
    Scheme wide = Scheme.hash(TYPES, 600);
    var limits = new OutputFileLimits(new TablePartitioning.Partitioned(wide, List.of(0), wide), 1);
    Optional<Value> day = Optional.of(new Value.Whole(1));

    limits.requireRoomFor(day, 3652, 3652);
    assertThatThrownBy(() -> limits.requireRoomFor(day, 5000, 5000))
        .hasMessageContaining("2400000 files");
  }

  @Test
  void aDestinationWithoutRowsGetsNoFile() {
    TableWriteResult written =
        store.writeAll(sorted(RANGE), all(RANGE), List.of(numbers(20, 9), numbers()));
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
  void aMisroutedRowBetweenTwoRightOnesLeavesNoFile() {
    List<WriteDestination> middle = List.of(destination(RANGE.interval(1), 0));
    assertRefused(middle, "out of order", numbers(10, 25, 19));
    assertRefused(middle, "out of order", numbers(10, 5, 19));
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
    TableWriteResult written =
        store.writeAll(
            FileStoreFixture.shape(TYPES),
            List.of(destination(RoutingInterval.ALL, 3), destination(RoutingInterval.ALL, 5)),
            List.of(numbers(1, 2, 3), numbers(4), numbers(5, 6)));
    assertThat(written.files()).extracting(file -> file.file().partition()).containsExactly(3, 5);
    assertThat(written.files()).extracting(file -> file.file().rows()).containsExactly(3L, 3L);
  }

  @Test
  void aSingleBatchFillsEveryPartitionOfAnUnpartitionedTable() {
    TableWriteResult written =
        store.writeAll(
            FileStoreFixture.shape(TYPES),
            List.of(
                destination(RoutingInterval.ALL, 0),
                destination(RoutingInterval.ALL, 1),
                destination(RoutingInterval.ALL, 2)),
            List.of(numbers(1, 2, 3, 4)));
    assertThat(written.files()).extracting(file -> file.file().rows()).containsExactly(2L, 1L, 1L);
  }

  private void assertRefused(
      List<WriteDestination> destinations, String problem, Batch... batches) {
    assertThatThrownBy(() -> store.writeAll(sorted(RANGE), destinations, List.of(batches)))
        .hasMessageContaining(problem)
        .hasFieldOrPropertyWithValue("state", SqlState.INTERNAL_ERROR);
    assertThat(store.contents()).isEmpty();
  }

  private static Batch numbers(long... values) {
    return Batch.of(values.length, LongVector.of(values));
  }

  private static List<WriteDestination> all(Scheme scheme) {
    return IntStream.range(0, scheme.partitions())
        .mapToObj(p -> destination(scheme.interval(p), 0))
        .toList();
  }

  private static Stage.FieldsAndLayout sorted(Scheme scheme) {
    return new Stage.FieldsAndLayout(
        RandomRowGenerator.fields(TYPES),
        new Layout(
            new TablePartitioning.Partitioned(scheme, List.of(0), scheme),
            List.of(new SortField(0, SortDirection.ASC))));
  }
}
