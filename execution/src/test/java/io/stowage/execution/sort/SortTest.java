package io.stowage.execution.sort;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.BatchSplitter;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.execution.sample.TestOperatorStreams;
import io.stowage.execution.sample.TestRowSet;
import io.stowage.execution.sample.TestTaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.TopN;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SortTest {
  @Property(tries = 200)
  void sortsAsAComparatorDoesWhateverIsPresorted(@ForAll Random random) {
    TestRowSet sample = TestRowSet.random(random, 4, rows(random));
    List<SortKey> order = order(random, sample);
    int presorted = random.nextBoolean() ? 0 : random.nextInt(order.size() + 1);
    BatchOperator input = sample.sorted(order.subList(0, presorted)).operator(random);
    try (TestTaskContext scratch = TestTaskContext.any(random)) {
      TestRowSet sorted =
          TestRowSet.drain(SortOperator.of(scratch.context(), new Sort(order, presorted), input));
      assertThat(sorted.rows()).isSortedAccordingTo(sample.comparator(order));
      assertThat(sorted.counts()).isEqualTo(sample.counts());
      assertThat(scratch.context().counters().sortedRows()).isEqualTo(sample.rows().size());
    }
  }

  @Property(tries = 100)
  void mergesAnyNumberOfRuns(@ForAll Random random) {
    TestRowSet sample = TestRowSet.random(random, 4, rows(random));
    List<SortKey> order = order(random, sample);
    List<List<Value>> rows = (random.nextBoolean() ? sample : sample.sorted(order)).rows();
    int count = TestRowSet.pick(random, List.of(1, 2, 7, 150));
    List<BatchOperator> runs = new ArrayList<>();
    for (int run = 0; run < count; run++) {
      TestRowSet part =
          sample.with(rows.subList(rows.size() * run / count, rows.size() * (run + 1) / count));
      runs.add(part.sorted(order).operator(random));
    }
    Collections.shuffle(runs, random);
    try (TestTaskContext scratch = TestTaskContext.any(random)) {
      TestRowSet merged = TestRowSet.drain(new SortedMergeOperator(scratch.context(), order, runs));
      assertThat(merged.rows()).isSortedAccordingTo(sample.comparator(order));
      assertThat(merged.counts()).isEqualTo(sample.counts());
    }
  }

  @Test
  void mergesRunsThatTurnWideWithoutHoldingABatchOfEach() {
    int count = 40;
    List<Column> columns =
        List.of(TestRowSet.column(0, DataType.BIGINT), TestRowSet.column(1, DataType.TEXT));
    Vector narrow = Vector.constant(DataType.TEXT, new Value.Text(""), 1);
    Vector wide = Vector.constant(DataType.TEXT, new Value.Text("x".repeat(500_000)), 1);
    List<BatchOperator> runs = new ArrayList<>();
    for (long run = 0; run < count; run++) {
      List<Batch> batches = new ArrayList<>();
      for (int row = 0; row < 5; row++) {
        batches.add(Batch.of(1, LongVector.of((long) row * count + run), row < 3 ? narrow : wide));
      }
      runs.add(BatchOperator.of(columns, batches));
    }
    try (TestTaskContext scratch = new TestTaskContext(20 << 20)) {
      List<Long> keys = new ArrayList<>();
      TestOperatorStreams.drain(
          new SortedMergeOperator(
              scratch.context(), List.of(SortKey.ascending(columns.getFirst())), runs),
          batch ->
              Arrays.stream(((LongVector) batch.column(0)).values(), 0, batch.rows())
                  .forEach(keys::add));
      assertThat(keys).isEqualTo(LongStream.range(0, 5L * count).boxed().toList());
      assertThat(scratch.pool().peak()).isLessThan(count * 500_000L);
    }
  }

  @Test
  void keepsOnlySoManyRunsOpenAsTheirDictionariesAllow() {
    int count = 30;
    List<Column> columns = List.of(TestRowSet.column(0, DataType.BIGINT));
    try (TestTaskContext scratch = new TestTaskContext(60 << 20)) {
      List<BatchOperator> runs = new ArrayList<>();
      for (long run = 0; run < count; run++) {
        List<Batch> batches =
            LongStream.iterate(run, key -> key + count)
                .limit(5)
                .mapToObj(key -> Batch.of(1, LongVector.of(key)))
                .toList();
        MemoryReservation dictionaries = scratch.context().reserve();
        runs.add(
            new SingleInputOperator(BatchOperator.of(columns, batches)) {
              @Override
              public @Nullable Batch next() {
                dictionaries.resize(5 << 20);
                return input.next();
              }

              @Override
              public void close() {
                dictionaries.close();
              }
            });
      }

      TestRowSet merged =
          TestRowSet.drain(
              new SortedMergeOperator(
                  scratch.context(), List.of(SortKey.ascending(columns.getFirst())), runs));

      assertThat(merged.rows())
          .isEqualTo(
              LongStream.range(0, 5L * count)
                  .mapToObj(key -> List.of(new Value.Whole(key)))
                  .toList());
      assertThat(scratch.pool().peak()).isLessThan(scratch.pool().capacity());
    }
  }

  @Test
  void passesOnTheVeryBatchesOfRunsThatDoNotOverlap() {
    List<Column> columns = List.of(TestRowSet.column(0, DataType.BIGINT));
    Batch low = Batch.of(1000, LongVector.of(LongStream.range(0, 1000).toArray()));
    Batch high = Batch.of(1000, LongVector.of(LongStream.range(999, 1999).toArray()));
    List<BatchOperator> runs =
        List.of(BatchOperator.of(columns, List.of(high)), BatchOperator.of(columns, List.of(low)));
    try (TestTaskContext scratch = new TestTaskContext(1 << 20);
        BatchOperator merge =
            new SortedMergeOperator(
                scratch.context(), List.of(SortKey.ascending(columns.getFirst())), runs)) {
      assertThat(merge.next()).isSameAs(low);
      assertThat(merge.next()).isSameAs(high);
    }
  }

  @Property(tries = 150)
  void topNReturnsRowsThatTieWithTheFirstOfASort(@ForAll Random random) {
    TestRowSet sample = TestRowSet.random(random, 4, rows(random));
    List<SortKey> order = order(random, sample);
    long count = TestRowSet.pick(random, List.of(0L, 1L, 10L, 700L, Limit.ALL));
    try (TestTaskContext scratch = TestTaskContext.any(random)) {
      TestRowSet top =
          TestRowSet.drain(
              new TopNOperator(scratch.context(), new TopN(order, count), sample.operator(random)));
      List<List<Value>> expected = sample.sorted(order).rows().stream().limit(count).toList();
      assertThat(top.rows()).usingElementComparator(sample.comparator(order)).isEqualTo(expected);
      Map<List<Value>, Long> available = sample.counts();
      top.counts()
          .forEach(
              (row, times) ->
                  assertThat(available.getOrDefault(row, 0L)).isGreaterThanOrEqualTo(times));
    }
  }

  @Test
  void sortsLongTextsThatArePrefixesOfEachOther() {
    List<Value> texts =
        IntStream.range(0, 3000)
            .<Value>mapToObj(i -> new Value.Text("a".repeat(7 * (3000 - i))))
            .toList();
    RadixRowSorter sorter =
        new RadixRowSorter(
            Batch.of(3000, Vector.of(DataType.TEXT, texts)), List.of(SortDirection.ASC));
    sorter.sort(0, 3000);
    assertThat(sorter.rows()).isEqualTo(IntStream.range(0, 3000).map(i -> 2999 - i).toArray());
  }

  @Property(tries = 3)
  void sortingByRangesGivesTheStableOrder(@ForAll Random random) {
    int count = 2 * RangeSortedRows.FEWEST_ROWS + random.nextInt(9000);
    TestRowSet distinct = TestRowSet.random(random, 4, 1 + random.nextInt(3000));
    int hotPercent = random.nextInt(100);
    int[] chosen =
        random
            .ints(count, 0, distinct.rows().size())
            .map(row -> random.nextInt(100) < hotPercent ? 0 : row)
            .toArray();
    Batch rows =
        Batch.ofRows(ColumnPositions.types(distinct.columns()), distinct.rows())
            .select(chosen, count)
            .beside(Batch.of(count, LongVector.generate(count, row -> row)));
    List<Column> columns = new ArrayList<>(distinct.columns());
    columns.add(TestRowSet.column(9, DataType.BIGINT));
    List<Batch> batches = new ArrayList<>();
    BatchSplitter.of(rows).forEachRemaining(batches::add);
    List<SortKey> order = order(random, distinct);
    List<Integer> numbers = new ArrayList<>();
    try (TestTaskContext scratch = new TestTaskContext(1L << 32)) {
      TestOperatorStreams.drain(
          SortOperator.of(
              scratch.context(), new Sort(order, 0), BatchOperator.of(columns, batches)),
          batch -> {
            LongVector last = (LongVector) batch.column(batch.width() - 1);
            IntStream.range(0, batch.rows()).forEach(row -> numbers.add((int) last.get(row)));
          });
      Comparator<Integer> byKeys =
          Comparator.comparing(row -> distinct.rows().get(chosen[row]), distinct.comparator(order));

      assertThat(numbers).isSortedAccordingTo(byKeys.thenComparing(row -> row));
      assertThat(numbers.stream().distinct().count()).isEqualTo(count).isEqualTo(numbers.size());
    }
  }

  @Test
  void sortsFortyTimesItsMemory() {
    assertSortsShuffledNumbers(0);
  }

  @Test
  void sortsOneSegmentOfFortyTimesItsMemory() {
    assertSortsShuffledNumbers(1);
  }

  private static void assertSortsShuffledNumbers(int presorted) {
    int rows = 1 << 21;
    long memory = 2L * Long.BYTES * rows / 40;
    List<Column> columns =
        List.of(TestRowSet.column(0, DataType.BIGINT), TestRowSet.column(1, DataType.BIGINT));
    List<Batch> batches = new ArrayList<>();
    for (long first = 0; first < rows; first += 1024) {
      long[] shuffled =
          LongStream.range(first, first + 1024).map(i -> i * 1_000_003 % rows).toArray();
      batches.add(Batch.of(1024, LongVector.of(new long[1024]), LongVector.of(shuffled)));
    }
    Sort plan = new Sort(columns.stream().map(SortKey::ascending).toList(), presorted);
    try (TestTaskContext scratch = new TestTaskContext(memory);
        BatchOperator sort =
            SortOperator.of(scratch.context(), plan, BatchOperator.of(columns, batches))) {
      long next = 0;
      for (Batch batch = sort.next(); batch != null; next += batch.rows(), batch = sort.next()) {
        long[] values = Arrays.copyOf(((LongVector) batch.column(1)).values(), batch.rows());
        assertThat(values).isEqualTo(LongStream.range(next, next + batch.rows()).toArray());
      }
      assertThat(next).isEqualTo(rows);
      assertThat(scratch.context().counters().spilledBytes()).isPositive();
      assertThat(scratch.pool().peak()).isLessThanOrEqualTo(memory);
    }
  }

  private static int rows(Random random) {
    return random.nextInt(TestRowSet.pick(random, List.of(5, 300, 9000)));
  }

  private static List<SortKey> order(Random random, TestRowSet sample) {
    return TestRowSet.anyOrder(random, sample.columns().subList(0, 1 + random.nextInt(3)));
  }
}
