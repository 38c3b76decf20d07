package io.stowage.worker.output;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.columns.codec.CodingLevel;
import io.stowage.columns.row.RowUnpacker;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.memory.MemoryPool;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.stage.PlannedExchange;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.protocol.link.ShuffleReadSpec;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TaskOutputBufferTest {
  private static final Column ID = new Column(1, "id", DataType.BIGINT);
  private static final Column KEY = new Column(2, "key", DataType.BIGINT);
  private static final Column TEXT = new Column(3, "text", DataType.TEXT);
  private static final List<Column> COLUMNS = List.of(ID, KEY, TEXT);
  private static final List<DataType> TYPES = ColumnPositions.types(COLUMNS);
  private static final Routing.Range RANGES =
      new Routing.Range(List.of(DataType.BIGINT), List.of(SortKey.ascending(KEY).direction()));

  @TempDir Path folder;

  private static Scheme hash(int partitions) {
    return Scheme.hash(List.of(DataType.BIGINT), partitions);
  }

  private static Scheme ranges(long... bounds) {
    return Scheme.of(
        RANGES,
        Arrays.stream(bounds)
            .mapToObj(it -> new RoutingPoint(List.of(new Value.Whole(it))))
            .toList());
  }

  private static List<List<Value>> rows(int count, Random random) {
    List<List<Value>> rows = new ArrayList<>();
    for (int id = 0; id < count; id++) {
      Value key = random.nextInt(50) == 0 ? Value.NULL : new Value.Whole(random.nextInt(100_000));
      String text =
          random.nextInt(20_000) == 0 ? "long".repeat(100_000) : "t" + random.nextInt(999);
      rows.add(List.of(new Value.Whole(id), key, new Value.Text(text)));
    }
    return rows;
  }

  private static TaskOutputBuffer output(
      List<List<Value>> rows, Optional<PlannedExchange> planned, TaskOutputMemoryBudget space) {
    TaskOutputBuffer output =
        planned
            .map(it -> TaskOutputBuffer.forExchange(COLUMNS, it, rows.size(), space, () -> {}))
            .orElseGet(() -> new TaskOutputBuffer(TYPES, space, () -> {}));
    for (int from = 0; from < rows.size(); from += 1000) {
      output.append(Batch.ofRows(TYPES, rows.subList(from, Math.min(rows.size(), from + 1000))));
    }
    output.finish();
    return output;
  }

  private static Optional<PlannedExchange> planned(Scheme scheme, boolean grouped) {
    return Optional.of(
        new PlannedExchange(new ExchangeKind.Repartition(scheme, List.of(KEY)), grouped));
  }

  private static PartitionedTaskOutput partition(
      TaskOutputBuffer output, MaterializedScan scan, Scheme cuts, Column key) {
    var route = new ShuffleReadSpec.Route(cuts, List.of(key), OptionalInt.empty());
    return output
        .partitioned(
            new ShuffleReadSpec(scan, Optional.of(route)),
            work -> CompletableFuture.completedFuture(work.apply(() -> {})))
        .join();
  }

  @Test
  void anyReaderGetsItsRowsWhateverWasPlanned() {
    List<Scheme> cuts = List.of(hash(1), hash(3), hash(4), hash(8), hash(70), ranges(500, 70_000));
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed * 7919L);
      List<List<Value>> rows = rows(random.nextInt(30_000), random);
      MemoryPool pool = new MemoryPool(random.nextBoolean() ? 1 << 20 : 1 << 30);
      Scheme expected =
          random.nextInt(4) == 0 ? Scheme.open(RANGES, 3) : cuts.get(random.nextInt(6));
      Optional<PlannedExchange> planned =
          planned(expected, random.nextBoolean()).filter(_ -> random.nextInt(4) > 0);
      Scheme actual =
          expected.isOpen() && random.nextBoolean() ? cuts.getLast() : cuts.get(random.nextInt(6));
      Column key = random.nextInt(5) == 0 ? ID : KEY;
      List<Integer> positions =
          List.of(List.of(0, 1, 2), List.of(0, 2, 1), List.of(0, 1)).get(random.nextInt(3));
      var scan = new MaterializedScan(0, positions.stream().map(COLUMNS::get).toList(), positions);
      List<DataType> types = ColumnPositions.types(scan.columns());
      Map<Integer, List<List<Value>>> wanted =
          rows.stream()
              .collect(
                  Collectors.groupingBy(
                      row ->
                          actual.partitionOf(
                              actual.routing().pointOf(List.of(row.get(COLUMNS.indexOf(key))))),
                      Collectors.mapping(
                          row -> positions.stream().map(row::get).toList(), Collectors.toList())));

      try (TaskOutputBuffer output =
          output(rows, planned, new TaskOutputMemoryBudget(pool, folder))) {
        PartitionedTaskOutput partitioned = partition(output, scan, actual, key);
        for (int p = 0; p < actual.partitions(); p++) {
          List<List<Value>> received = receive(partitioned, p, types, random);
          if (planned.isPresent()) {
            received.sort(Comparator.comparingLong(row -> ((Value.Whole) row.getFirst()).value()));
          }
          assertThat(received).as("seed %d", seed).isEqualTo(wanted.getOrDefault(p, List.of()));
          assertThat(partitioned.describe(p).measure())
              .isEqualTo(Batch.ofRows(types, received).measure(types));
        }
      }
      assertThat(pool.used()).isZero();
    }
  }

  private static List<List<Value>> receive(
      PartitionedTaskOutput output, int partition, List<DataType> types, Random random) {
    List<List<Value>> received = new ArrayList<>();
    for (OutputBlock block : output.blocks(partition)) {
      Optional<CodingLevel> level =
          Arrays.stream(CodingLevel.values()).skip(random.nextInt(8)).findFirst();
      try (BlockRows rows = new ShuffleBlockCodec(types).decode(output.encode(block, level))) {
        received.addAll(rows.toBatch(new RowUnpacker(types), VectorArena.HEAP).toRows(types));
      }
    }
    return received;
  }

  @Test
  void anOutputOnDiskIsNotWrittenAgainForNestedCutsAndHardlyForLateBounds() {
    assertThat(bytesWrittenAgain(hash(4), hash(4))).isZero();
    assertThat(bytesWrittenAgain(hash(4), hash(2))).isZero();
    assertThat(bytesWrittenAgain(hash(2), hash(4))).isLessThan(0.2);
    assertThat(bytesWrittenAgain(Scheme.open(RANGES, 3), ranges(30_000, 70_000))).isLessThan(0.3);
  }

  /** As a share of those written the first time. */
  private double bytesWrittenAgain(Scheme expected, Scheme actual) {
    var space = new TaskOutputMemoryBudget(new MemoryPool(2 << 20), folder);
    List<List<Value>> rows =
        rows(300_000, new Random(1)).stream()
            .filter(row -> Value.characters(row.getLast()) < 9)
            .toList();
    try (TaskOutputBuffer output = output(rows, planned(expected, true), space)) {
      long first = space.spills().take();
      assertThat(first).isPositive();
      var _ = partition(output, MaterializedScan.whole(0, COLUMNS), actual, KEY);
      return (double) space.spills().take() / first;
    }
  }

  @Test
  void hardCodingSortsOnlyRowsThatWillBeGrouped() {
    List<Long> keys = new Random(3).longs(8000, 0, 1 << 20).boxed().toList();
    List<List<Value>> rows =
        keys.stream()
            .<List<Value>>map(key -> List.of(Value.NULL, new Value.Whole(key), Value.NULL))
            .toList();
    var space = new TaskOutputMemoryBudget(new MemoryPool(1 << 30), folder);
    List<Integer> bytes = new ArrayList<>();
    for (boolean grouped : List.of(false, true)) {
      try (TaskOutputBuffer output = output(rows, planned(hash(2), grouped), space)) {
        var partitioned = partition(output, MaterializedScan.whole(0, COLUMNS), hash(2), KEY);
        bytes.add(
            partitioned.encode(partitioned.blocks(0).getFirst(), Optional.of(CodingLevel.ENTROPY))
                .length);
      }
    }
    assertThat(bytes.getLast()).isLessThan(bytes.getFirst() * 6 / 10);
  }

  @Test
  void retiredOutputsGiveWayOldestFirst() {
    MemoryPool pool = new MemoryPool(64 << 20);
    var space = new TaskOutputMemoryBudget(pool, folder);
    AtomicLong freeDisk = new AtomicLong(1 << 30);
    RetiredOutputs retired = new RetiredOutputs(pool, freeDisk::get, Runnable::run);
    pool.onGrowth(retired::poolGrew);
    List<List<Value>> rows = rows(20_000, new Random(2));
    TaskOutputBuffer older = output(rows, planned(hash(2), true), space);
    TaskOutputBuffer newer = output(rows, planned(hash(2), true), space);
    PartitionedTaskOutput opened =
        partition(older, MaterializedScan.whole(0, COLUMNS), hash(2), KEY);
    List<List<Value>> before = receive(opened, 1, TYPES, new Random(1));

    List.of(older, newer).forEach(retired::add);
    retired.review();
    assertThat(pool.used()).isZero();
    assertThat(space.spills().take()).isZero();

    try (MemoryReservation operator = new MemoryReservation(pool)) {
      operator.resize(50 << 20);
    }
    long written = space.spills().take();
    assertThat(older.stores()).allMatch(store -> store.residentBytes() == 0);
    assertThat(receive(opened, 1, TYPES, new Random(1))).isEqualTo(before);

    freeDisk.set(written * 3 / 2);
    retired.review();
    assertThat(List.of(older.isClosed(), newer.isClosed())).containsExactly(true, false);
    newer.close();
  }

  @Test
  void aPackedBlockIsRefusedIfDamagedAndUnreadableOnceReleased() {
    var space = new TaskOutputMemoryBudget(new MemoryPool(1 << 30), folder);
    TaskOutputBuffer output = output(rows(700, new Random(1)), planned(hash(2), true), space);
    PartitionedTaskOutput partitioned =
        partition(output, MaterializedScan.whole(0, COLUMNS), hash(2), KEY);
    OutputBlock block = partitioned.blocks(0).getFirst();
    byte[] bytes = partitioned.encode(block, Optional.empty());
    assertThat(ShuffleBlockCodec.isPacked(bytes)).isTrue();
    for (int at = 0; at < bytes.length; at += 1 + at / 16) {
      byte[] flipped = bytes.clone();
      flipped[at] ^= 1;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(bytes, at))) {
        assertThatThrownBy(() -> new ShuffleBlockCodec(TYPES).decode(damaged))
            .isInstanceOf(StowageException.class);
      }
    }
    output.close();
    assertThatThrownBy(block::open).hasMessageContaining("released");
  }
}
