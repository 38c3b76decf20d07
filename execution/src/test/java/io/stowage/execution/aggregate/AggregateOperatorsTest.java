package io.stowage.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.RandomVectors;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CoalesceBatchesOperator;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.execution.sample.TestOperatorStreams;
import io.stowage.execution.sample.TestTaskContext;
import io.stowage.execution.sort.SortOperator;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.PartialAggregate;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class AggregateOperatorsTest {
  private static final List<Long> MEMORIES = List.of(4096L, 200_000L, TestOperatorStreams.PLENTY);
  private static final Column SEGMENT = new Column(0, "segment", DataType.BIGINT);
  private static final Column KEY = new Column(1, "key", DataType.BIGINT);
  private static final Column VALUE = new Column(2, "value", DataType.BIGINT);
  private static final List<Column> COLUMNS = List.of(SEGMENT, KEY, VALUE);
  private static final Aggregate SUM_BY_KEYS =
      Aggregate.of(
          List.of(SEGMENT, KEY),
          List.of(
              new AggregateCall(
                  new Column(3, "sum", DataType.decimal(38, 0)),
                  AggregateFunction.SUM,
                  Optional.of(VALUE),
                  Optional.empty())));

  @Property(tries = 300)
  void hashAggregateAgreesWithTheDefinitions(@ForAll long seed) {
    RandomVectors samples = new RandomVectors(seed);
    RandomAggregateCase drawn = RandomAggregateCase.draw(samples);
    RandomAggregateCase job = seed % 2 == 0 ? drawn : drawn.withDependentKey();
    try (TestTaskContext scratch = new TestTaskContext(samples.pick(MEMORIES))) {
      BatchOperator input = TestOperatorStreams.source(samples, job.columns(), job.rows());
      List<List<Value>> rows =
          TestOperatorStreams.rows(
              new HashAggregateOperator(
                  scratch.context(), new HashAggregate(job.aggregate()), input));
      assertThat(TestOperatorStreams.multiset(rows))
          .isEqualTo(TestOperatorStreams.multiset(job.expected()));
    }
  }

  @Property(tries = 400)
  void streamAggregateAgreesAndKeepsTheOrderOfSegments(@ForAll long seed) {
    RandomVectors samples = new RandomVectors(seed);
    RandomAggregateCase drawn = RandomAggregateCase.draw(samples);
    int segmentKeys = Math.min(samples.below(4), drawn.aggregate().keys().size());
    RandomAggregateCase job = drawn.groupedBy(segmentKeys);
    try (TestTaskContext scratch = new TestTaskContext(samples.pick(MEMORIES))) {
      StreamAggregate plan =
          new StreamAggregate(job.aggregate(), job.columns().subList(0, segmentKeys));
      List<List<Value>> rows =
          withKeysAsGrouped(
              job,
              new StreamAggregateOperator(
                  scratch.context(),
                  plan,
                  TestOperatorStreams.source(samples, job.columns(), job.rows())));
      List<List<Value>> expected = job.expected();
      assertThat(TestOperatorStreams.multiset(rows))
          .isEqualTo(TestOperatorStreams.multiset(expected));
      assertThat(segmentsOf(rows, segmentKeys)).isEqualTo(segmentsOf(expected, segmentKeys));
    }
  }

  @Test
  void theGroupsOfOneSegmentMaySpellItsKeyWithOtherDigits() {
    streamAggregateAgreesAndKeepsTheOrderOfSegments(3087469790028224118L);
  }

  /** 1.5 and 1.50 name one segment, whose groups come in any order. */
  private static List<List<Value>> segmentsOf(List<List<Value>> rows, int segmentKeys) {
    return rows.stream().map(row -> TestOperatorStreams.key(row.subList(0, segmentKeys))).toList();
  }

  @Property(tries = 400)
  void statesAndPassedRowsFinishAsTheRowsWouldHave(@ForAll long seed) {
    RandomVectors samples = new RandomVectors(seed);
    RandomAggregateCase job = RandomAggregateCase.draw(samples);
    Aggregate aggregate = RandomAggregateCase.withStates(job.aggregate());
    PartialAggregate partial = new PartialAggregate(aggregate);
    List<Column> shipped = partial.columns(List.of());
    List<Batch> batches = new ArrayList<>();
    int cut = samples.below(job.rows().size() / 10 + 1);
    for (List<List<Value>> part :
        List.of(job.rows().subList(0, cut), job.rows().subList(cut, job.rows().size()))) {
      try (TestTaskContext scratch = new TestTaskContext(samples.pick(MEMORIES))) {
        batches.addAll(
            shrink(scratch, partial, TestOperatorStreams.source(samples, job.columns(), part)));
      }
    }
    try (TestTaskContext scratch = new TestTaskContext(samples.pick(MEMORIES))) {
      BatchOperator mixed = new CoalesceBatchesOperator(BatchOperator.of(shipped, batches));
      List<SortKey> order = aggregate.keys().stream().map(SortKey::ascending).toList();
      BatchOperator finish =
          order.isEmpty() || samples.below(2) == 0
              ? new HashAggregateOperator(scratch.context(), new HashAggregate(aggregate), mixed)
              : new StreamAggregateOperator(
                  scratch.context(),
                  new StreamAggregate(aggregate, aggregate.keys()),
                  SortOperator.of(scratch.context(), new Sort(order, 0), mixed));
      assertThat(TestOperatorStreams.multiset(withKeysAsGrouped(job, finish)))
          .isEqualTo(TestOperatorStreams.multiset(job.expected()));
    }
  }

  @Test
  void aPartialAggregateNeverGrowsItsInputWhenKeysTurnDistinctAndShrinksAgainWhenTheyRepeat() {
    int rows = 2_000_000;
    try (TestTaskContext scratch = new TestTaskContext(TestOperatorStreams.PLENTY)) {
      BatchOperator input =
          TestOperatorStreams.series(
              COLUMNS, rows, _ -> 0, i -> i >= 20_000 && i < 200_000 ? i : i % 10, _ -> 1);
      List<Batch> output =
          shrink(scratch, new PartialAggregate(RandomAggregateCase.withStates(SUM_BY_KEYS)), input);
      assertThat(output.stream().mapToInt(Batch::rows).sum()).isBetween(180_000, rows / 2);
      assertThat(scratch.context().counters().spilledBytes()).isZero();
    }
  }

  @Test
  void aTableForeseesTheGrowthOfItsStates() {
    List<AggregateCall> calls =
        IntStream.range(0, 50)
            .mapToObj(
                i ->
                    new AggregateCall(
                        new Column(3 + i, "max", DataType.BIGINT),
                        AggregateFunction.MAX,
                        Optional.of(VALUE),
                        Optional.empty()))
            .toList();
    var table = new InMemoryAggregationTable(Aggregate.of(List.of(KEY), calls), COLUMNS);
    TestOperatorStreams.drain(
        TestOperatorStreams.series(COLUMNS, 100_000, _ -> 7, i -> i * 1001, i -> i),
        batch -> {
          long foreseen = table.bytesWith(batch.rows());
          table.add(batch);
          if (table.size() > 4 * Batch.TARGET_ROWS) {
            assertThat(table.accumulators().bytes()).isLessThanOrEqualTo(foreseen);
          }
        });
  }

  @Test
  void groupsOfTenTimesTheMemorySpillAlsoWithinOneSegment() {
    int groups = 500_000;
    for (List<Column> segment : List.of(List.<Column>of(), List.of(SEGMENT))) {
      try (TestTaskContext scratch = new TestTaskContext(24L * groups / 10)) {
        BatchOperator input =
            TestOperatorStreams.series(COLUMNS, 2 * groups, _ -> 7, i -> i % groups * 1001, i -> i);
        BitSet seen = new BitSet();
        TestOperatorStreams.drain(
            new StreamAggregateOperator(
                scratch.context(), new StreamAggregate(SUM_BY_KEYS, segment), input),
            batch -> {
              for (int row = 0; row < batch.rows(); row++) {
                int group = (int) (((LongVector) batch.column(1)).values()[row] / 1001);
                assertThat(((NumericVector) batch.column(2)).low()[row])
                    .isEqualTo(2L * group + groups);
                seen.flip(group);
              }
            });
        assertThat(seen.cardinality()).isEqualTo(groups);
        assertThat(scratch.context().counters().spilledBytes()).isPositive();
        assertThat(scratch.pool().peak()).isLessThan(scratch.pool().capacity());
      }
    }
  }

  @Test
  void manyGroupsAreRightWhetherBucketsHoldThemOrSpillOrGiveUp() {
    int groups = 2 * SpillingHashAggregation.CACHED_GROUPS;
    for (int repeats : List.of(1, 2, 8)) {
      for (long memory : List.of(4L << 20, TestOperatorStreams.PLENTY)) {
        try (TestTaskContext scratch = new TestTaskContext(memory)) {
          BatchOperator input =
              TestOperatorStreams.series(
                  COLUMNS, repeats * groups, _ -> 7, i -> i % groups * 1001, _ -> 3);
          List<List<Value>> rows =
              TestOperatorStreams.rows(
                  new HashAggregateOperator(
                      scratch.context(), new HashAggregate(SUM_BY_KEYS), input));
          assertThat(rows).hasSize(groups);
          assertThat(rows.stream().map(row -> row.get(1)).distinct().count()).isEqualTo(groups);
          assertThat(rows.stream().map(List::getLast).distinct())
              .containsExactly(new Value.Exact(BigDecimal.valueOf(3L * repeats)));
        }
      }
    }
  }

  @Property(tries = 200)
  void rowsThatAJoinRepeatedAreAllCounted(@ForAll long seed) {
    RandomVectors samples = new RandomVectors(seed);
    RandomAggregateCase drawn = RandomAggregateCase.draw(samples);
    int[] chosen =
        IntStream.range(0, drawn.rows().size())
            .flatMap(row -> IntStream.generate(() -> row).limit(samples.below(12)))
            .toArray();
    Batch repeated =
        Batch.ofRows(ColumnPositions.types(drawn.columns()), drawn.rows())
            .select(chosen, chosen.length);
    RandomAggregateCase job =
        new RandomAggregateCase(
            drawn.aggregate(),
            drawn.columns(),
            Arrays.stream(chosen).mapToObj(drawn.rows()::get).toList());
    try (TestTaskContext scratch = new TestTaskContext(samples.pick(MEMORIES))) {
      BatchOperator sums =
          new HashAggregateOperator(
              scratch.context(),
              new HashAggregate(job.aggregate()),
              BatchOperator.of(job.columns(), List.of(repeated)));
      assertThat(TestOperatorStreams.multiset(TestOperatorStreams.rows(sums)))
          .isEqualTo(TestOperatorStreams.multiset(job.expected()));
    }
  }

  @Test
  void aCommittedPartialAggregateStopsBeforeLongStatesOutgrowTheRows() {
    double[] farApart = {1e300, 1e280, 1e260, 1e-300};
    Column real = new Column(2, "real", DataType.DOUBLE);
    AggregateCall sum =
        new AggregateCall(
            new Column(3, "sum", DataType.DOUBLE),
            AggregateFunction.SUM,
            Optional.of(real),
            Optional.empty());
    PartialAggregate plan =
        new PartialAggregate(
            RandomAggregateCase.withStates(Aggregate.of(List.of(KEY), List.of(sum))));
    for (int easyBatches : List.of(3, 4, 5, 60)) {
      List<Batch> batches = new ArrayList<>();
      for (int b = 0; b < easyBatches + 40; b++) {
        long firstKey = (long) b * Batch.TARGET_ROWS;
        boolean easy = b < easyBatches;
        long[] keys = new long[Batch.TARGET_ROWS];
        double[] values = new double[Batch.TARGET_ROWS];
        Arrays.setAll(keys, row -> easy ? 0 : firstKey + row / farApart.length);
        Arrays.setAll(values, row -> easy ? 1 : farApart[row % farApart.length]);
        batches.add(Batch.of(keys.length, LongVector.of(keys), DoubleVector.of(values)));
      }
      try (TestTaskContext scratch = new TestTaskContext(TestOperatorStreams.PLENTY)) {
        assertThat(shrink(scratch, plan, BatchOperator.of(List.of(KEY, real), batches)))
            .isNotEmpty();
      }
    }
  }

  @Test
  void smallSegmentsKeepTheirPlaceAfterOneThatSpilled() {
    try (TestTaskContext scratch = new TestTaskContext(4096)) {
      BatchOperator input =
          TestOperatorStreams.series(COLUMNS, 20_000, i -> i < 10_000 ? 0 : i / 3, i -> i, _ -> 1);
      StreamAggregate plan = new StreamAggregate(SUM_BY_KEYS, List.of(SEGMENT));
      List<List<Value>> rows =
          TestOperatorStreams.rows(new StreamAggregateOperator(scratch.context(), plan, input));
      assertThat(rows.stream().map(List::getFirst).toList())
          .hasSize(20_000)
          .isSortedAccordingTo(Value::compare);
      assertThat(scratch.context().counters().spilledBytes()).isPositive();
    }
  }

  @Property(tries = 300)
  void bucketsOfTheInputAreAggregatedOneByOne(@ForAll long seed) {
    RandomVectors samples = new RandomVectors(seed);
    RandomAggregateCase job = RandomAggregateCase.draw(samples);
    try (TestTaskContext scratch = new TestTaskContext(samples.pick(MEMORIES))) {
      BatchOperator input = TestOperatorStreams.inBuckets(samples, job.columns(), job.rows());
      BatchOperator groups =
          new HashAggregateOperator(scratch.context(), new HashAggregate(job.aggregate()), input);
      assertThat(TestOperatorStreams.multiset(TestOperatorStreams.rows(groups)))
          .isEqualTo(TestOperatorStreams.multiset(job.expected()));
    }
  }

  @Test
  void rowsInBucketsAreReducedOnceKeysProveToRepeat() {
    int groups = 3 * SpillingHashAggregation.CACHED_GROUPS / 2;
    try (TestTaskContext scratch = new TestTaskContext(32 << 20)) {
      BatchOperator input =
          TestOperatorStreams.series(COLUMNS, 40 * groups, _ -> 7, i -> i % groups * 1001, i -> i);
      List<List<Value>> rows =
          TestOperatorStreams.rows(
              new HashAggregateOperator(scratch.context(), new HashAggregate(SUM_BY_KEYS), input));
      assertThat(rows).hasSize(groups);
      for (List<Value> row : rows) {
        long sum = 40 * (((Value.Whole) row.get(1)).value() / 1001) + 780L * groups;
        assertThat(row.getLast()).isEqualTo(new Value.Exact(BigDecimal.valueOf(sum)));
      }
      assertThat(scratch.context().spilledBytes()).isZero();
    }
  }

  /** Runs a partial aggregate, and checks after each batch that it has not gained weight. */
  private static List<Batch> shrink(
      TestTaskContext scratch, PartialAggregate plan, BatchOperator input) {
    AtomicLong saved = new AtomicLong();
    int[] read = input.positionsOf(plan.aggregate().inputs());
    BatchOperator weighed =
        new SingleInputOperator(input) {
          @Override
          public @Nullable Batch next() {
            Batch batch = input.next();
            if (batch != null) {
              saved.addAndGet(
                  batch
                      .project(read)
                      .measure(ColumnPositions.types(plan.aggregate().inputs()))
                      .bytes());
            }
            return batch;
          }
        };
    BatchOperator partial = new PartialAggregateOperator(scratch.context(), plan, weighed);
    List<Batch> output = new ArrayList<>();
    TestOperatorStreams.drain(
        partial,
        batch -> {
          assertThat(saved.addAndGet(-batch.measure(partial.types()).bytes())).isNotNegative();
          output.add(batch);
        });
    return output;
  }

  /** A group of -0.0 and 0.0 may be named by either. */
  private static List<List<Value>> withKeysAsGrouped(
      RandomAggregateCase job, BatchOperator operator) {
    int keys = job.aggregate().keys().size();
    return TestOperatorStreams.rows(operator).stream()
        .map(
            row ->
                Stream.concat(
                        row.stream()
                            .limit(keys)
                            .map(key -> key instanceof Value.Real ? Value.canonical(key) : key),
                        row.stream().skip(keys))
                    .toList())
        .toList();
  }
}
