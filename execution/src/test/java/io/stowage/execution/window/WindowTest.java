package io.stowage.execution.window;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.rowwise.RowGeneratorOperator;
import io.stowage.execution.sample.TestOperatorStreams;
import io.stowage.execution.sample.TestRowSet;
import io.stowage.execution.sample.TestTaskContext;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.expr.WindowCall.Ranking.Kind;
import io.stowage.model.expr.WindowFrame;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.model.plan.TopNPerGroup;
import io.stowage.model.plan.Window;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class WindowTest {
  private static final int ROWS_CHECKED = 60;

  @Property(tries = 300)
  void agreesWithTheDefinitions(@ForAll Random random) {
    TestRowSet sample = sample(random);
    List<Column> keys = sample.columns().subList(0, random.nextInt(2));
    List<SortKey> order =
        TestRowSet.anyOrder(
            random, sample.columns().subList(1, TestRowSet.pick(random, List.of(1, 2, 2, 2, 3))));
    RandomWindowCalls draw = new RandomWindowCalls(random, sample.columns(), order);
    List<WindowCall> calls =
        IntStream.range(10, 11 + random.nextInt(3)).mapToObj(draw::next).toList();
    List<SortKey> grouping = TestRowSet.anyOrder(random, keys);
    TestRowSet input = sample.sorted(order).sorted(grouping);

    List<List<Value>> output;
    try (TestTaskContext scratch = TestTaskContext.any(random)) {
      Window plan = new Window(keys, order, calls, Optional.empty());
      output =
          TestRowSet.drain(
                  random, new WindowOperator(scratch.context(), plan, input.operator(random)))
              .rows();
    }

    assertThat(output.stream().map(row -> row.subList(0, 4)).toList()).isEqualTo(input.rows());
    Comparator<List<Value>> byKeys = input.comparator(grouping);
    for (int checked = 0; checked < Math.min(ROWS_CHECKED, output.size()); checked++) {
      int row = output.size() <= ROWS_CHECKED ? checked : random.nextInt(output.size());
      List<Value> own = input.rows().get(row);
      int start = (int) input.rows().stream().filter(r -> byKeys.compare(r, own) < 0).count();
      int end = (int) input.rows().stream().filter(r -> byKeys.compare(r, own) <= 0).count();
      ReferenceWindowEvaluator plain =
          new ReferenceWindowEvaluator(input.with(input.rows().subList(start, end)), order);
      for (int c = 0; c < calls.size(); c++) {
        assertThat(output.get(row).get(4 + c))
            .as("%s in row %d", calls.get(c), row)
            .usingComparator(Value::compare)
            .isEqualTo(plain.value(calls.get(c), row - start));
      }
    }
  }

  /** The test above samples rows, and would seldom meet those at a seam. */
  @Property(tries = 150)
  void noRowDependsOnWhereBatchesEnd(@ForAll Random random) {
    TestRowSet input = partitionsOfSmallNumbers(random);
    List<SortKey> order = List.of(SortKey.ascending(input.columns().get(1)));
    RandomWindowCalls draw = new RandomWindowCalls(random, input.columns(), order);
    Window plan =
        new Window(
            input.columns().subList(0, 1),
            order,
            IntStream.range(10, 14).mapToObj(draw::next).toList(),
            Optional.empty());
    BatchOperator whole =
        BatchOperator.of(
            input.columns(),
            List.of(Batch.ofRows(ColumnPositions.types(input.columns()), input.rows())));

    try (TestTaskContext scratch = TestTaskContext.any(random)) {
      List<List<Value>> expected =
          TestRowSet.drain(new WindowOperator(scratch.context(), plan, whole)).rows();
      List<List<Value>> actual =
          TestRowSet.drain(
                  random, new WindowOperator(scratch.context(), plan, input.operator(random)))
              .rows();
      assertThat(actual).hasSameSizeAs(expected);
      for (int row = 0; row < actual.size(); row++) {
        assertThat(actual.get(row)).as("row %d of %s", row, plan).isEqualTo(expected.get(row));
      }
    }
  }

  @Property(tries = 200)
  void noRowDependsOnWhereRangesEnd(@ForAll Random random) {
    TestRowSet input = partitionsOfSmallNumbers(random);
    List<Column> keys = input.columns().subList(0, 1);
    List<SortKey> order = List.of(SortKey.ascending(input.columns().get(1)));
    RandomWindowCalls draw = new RandomWindowCalls(random, input.columns(), order);
    List<WindowCall> calls =
        IntStream.iterate(10, id -> id + 1)
            .mapToObj(draw::next)
            .filter(
                call ->
                    SpreadWindow.canRunInRanges(
                        new Window(keys, order, List.of(call), Optional.empty())))
            .limit(4)
            .toList();
    Window window = new Window(keys, order, calls, Optional.empty());
    List<TestRowSet> ranges = inRanges(random, input);
    SpreadWindow summarizing = new SpreadWindow(window, SpreadWindow.Step.SUMMARY);
    List<Batch> summaries = new ArrayList<>();
    for (int range = 0; range < ranges.size(); range++) {
      new RangeSummaryOperator(summarizing, range, ranges.get(range).operator(random))
          .forEachLent(batch -> summaries.add(batch.compact()));
    }
    Collections.shuffle(summaries, random);

    try (TestTaskContext scratch = TestTaskContext.any(random)) {
      Iterator<List<Value>> expected =
          TestRowSet.drain(new WindowOperator(scratch.context(), window, input.operator(random)))
              .rows()
              .iterator();
      for (int range = 0; range < ranges.size(); range++) {
        BatchOperator rows = ranges.get(range).operator(random);
        BatchOperator computed =
            WindowAcrossRanges.of(
                scratch.context(),
                summarizing.in(SpreadWindow.Step.ACROSS_RANGES),
                range,
                BatchOperator.of(summarizing.columns(List.of()), summaries),
                () -> rows);
        for (List<Value> row : TestRowSet.drain(random, computed).rows()) {
          assertThat(row).as("range %d of %s", range, window).isEqualTo(expected.next());
        }
      }
      assertThat(expected).isExhausted();
    }
  }

  /** Long and short ranges, which never part peers. */
  private static List<TestRowSet> inRanges(Random random, TestRowSet sorted) {
    List<List<Value>> rows = sorted.rows();
    List<TestRowSet> ranges = new ArrayList<>();
    for (int from = 0, to; from < rows.size(); from = to) {
      to =
          Math.min(
              rows.size(),
              from + 1 + random.nextInt(TestRowSet.pick(random, List.of(2, 40, 9000))));
      while (to < rows.size()
          && rows.get(to).subList(0, 2).equals(rows.get(to - 1).subList(0, 2))) {
        to++;
      }
      ranges.add(sorted.with(rows.subList(from, to)));
    }
    return ranges;
  }

  @Test
  void aRunningSumOfDoublesIsRoundedOnlyOnceAcrossPages() {
    Column term = TestRowSet.column(0, DataType.DOUBLE);
    AggregateCall sum =
        new AggregateCall(
            TestRowSet.column(1, DataType.DOUBLE),
            AggregateFunction.SUM,
            Optional.of(term),
            Optional.empty());
    WindowFrame running =
        new WindowFrame(WindowFrame.Unit.ROWS, Optional.empty(), WindowFrame.CURRENT_ROW);
    Window plan =
        new Window(
            List.of(),
            List.of(),
            List.of(new WindowCall.FramedAggregate(sum, running)),
            Optional.empty());
    Batch page = Batch.of(2000, DoubleVector.generate(2000, row -> row / 7.0));

    try (TestTaskContext scratch = new TestTaskContext(TestOperatorStreams.PLENTY)) {
      BatchOperator input = BatchOperator.of(List.of(term), List.of(page, page, page));
      BigDecimal exact = BigDecimal.ZERO;
      for (List<Value> row :
          TestRowSet.drain(new WindowOperator(scratch.context(), plan, input)).rows()) {
        exact = exact.add(new BigDecimal(((Value.Real) row.getFirst()).value()));
        assertThat(row.getLast()).isEqualTo(new Value.Real(exact.doubleValue()));
      }
    }
  }

  private static TestRowSet partitionsOfSmallNumbers(Random random) {
    DataType type =
        TestRowSet.pick(random, List.of(DataType.BIGINT, DataType.DOUBLE, NumericType.PLAIN));
    int longest = TestRowSet.pick(random, List.of(8, 1500, 5000));
    int peers = TestRowSet.pick(random, List.of(1, 3, 700));
    int nullShare = TestRowSet.pick(random, List.of(0, 1, 9));
    List<List<Value>> rows = new ArrayList<>();
    for (int key = 0; rows.size() < 4500; key++) {
      for (int left = 1 + random.nextInt(longest), place = 0; left > 0; left--) {
        place += random.nextInt(peers) == 0 ? 1 : 0;
        long number = random.nextInt(-500, 1000);
        Value value =
            type.equals(DataType.BIGINT)
                ? new Value.Whole(number)
                : type.equals(DataType.DOUBLE)
                    ? new Value.Real(number / 7.0)
                    : new Value.Exact(
                        BigDecimal.valueOf(number, random.nextInt(longest) < 3 ? 2 : 0));
        rows.add(
            List.of(
                new Value.Whole(key),
                new Value.Whole(place),
                random.nextInt(10) < nullShare ? Value.NULL : value,
                new Value.Whole(random.nextInt(2))));
      }
    }
    List<DataType> types = List.of(DataType.BIGINT, DataType.BIGINT, type, DataType.BOOLEAN);
    return new TestRowSet(
        IntStream.range(0, 4).mapToObj(c -> TestRowSet.column(c, types.get(c))).toList(), rows);
  }

  @Property(tries = 100)
  void topNPerGroupKeepsEveryRowWithinTheLimit(@ForAll Random random) {
    TestRowSet sample = sample(random);
    List<Column> keys = sample.columns().subList(0, random.nextInt(2));
    List<SortKey> order =
        TestRowSet.anyOrder(random, sample.columns().subList(1, 1 + random.nextInt(3)));
    Window.RankLimit limit =
        new Window.RankLimit(
            TestRowSet.pick(random, List.of(Kind.ROW_NUMBER, Kind.RANK, Kind.DENSE_RANK)),
            TestRowSet.pick(random, List.of(1, 3, 50, 2000)));
    try (TestTaskContext scratch = TestTaskContext.any(random)) {
      TopNPerGroup plan = new TopNPerGroup(keys, order, limit);
      TestRowSet kept =
          TestRowSet.drain(
              random, new TopNPerGroupOperator(scratch.context(), plan, sample.operator(random)));
      List<SortKey> both =
          Stream.concat(keys.stream().map(SortKey::ascending), order.stream()).toList();
      assertThat(withinLimit(kept.sorted(both), plan, scratch))
          .usingElementComparator(sample.comparator(both))
          .isEqualTo(withinLimit(sample.sorted(both), plan, scratch));
      Map<List<Value>, Long> available = sample.counts();
      kept.counts()
          .forEach(
              (row, times) ->
                  assertThat(available.getOrDefault(row, 0L)).isGreaterThanOrEqualTo(times));
    }
  }

  @Property(tries = 100)
  void firstOfGroupPicksWhatASortWouldPutFirst(@ForAll Random random) {
    TestRowSet sample = sample(random);
    List<Column> keys = sample.columns().subList(0, random.nextInt(2));
    List<SortKey> groups = TestRowSet.anyOrder(random, keys);
    List<SortKey> order =
        TestRowSet.anyOrder(random, sample.columns().subList(1, 2 + random.nextInt(2)));
    List<SortKey> both = Stream.concat(groups.stream(), order.stream()).toList();
    TopNPerGroup plan = new TopNPerGroup(keys, order, new Window.RankLimit(Kind.ROW_NUMBER, 1));
    TreeSet<List<Value>> firsts = new TreeSet<>(sample.comparator(groups));
    sample.sorted(both).rows().forEach(firsts::add);

    assertThat(
            TestRowSet.drain(
                    random, new FirstOfGroupOperator(plan, sample.sorted(groups).operator(random)))
                .rows())
        .usingElementComparator(sample.comparator(both))
        .isEqualTo(List.copyOf(firsts));
  }

  @Test
  void topNPerGroupDropsRowsEvenIfTheBestComeLast() {
    Column number = TestRowSet.column(0, DataType.BIGINT);
    BatchOperator rising =
        RowGeneratorOperator.of(
            new GenerateSeries(number, 0, 1, 200_000), new TaskInput.Portion(0, 1));
    TopNPerGroup plan =
        new TopNPerGroup(
            List.of(),
            List.of(new SortKey(number, SortDirection.DESC)),
            new Window.RankLimit(Kind.RANK, 2));
    try (TestTaskContext scratch = new TestTaskContext(1 << 20)) {
      assertThat(TestRowSet.drain(new TopNPerGroupOperator(scratch.context(), plan, rising)).rows())
          .containsExactly(List.of(new Value.Whole(199_998)), List.of(new Value.Whole(199_999)));
    }
  }

  @Test
  void answersOnePartitionOfTenTimesItsMemory() {
    int rows = 1 << 21;
    int back = 700_001;
    long memory = (long) Long.BYTES * rows / 10;
    Column number = TestRowSet.column(0, DataType.BIGINT);
    WindowFrame trailing =
        new WindowFrame(
            WindowFrame.Unit.RANGE, Optional.of(Literal.bigint(-back)), WindowFrame.CURRENT_ROW);
    WindowFrame rest =
        new WindowFrame(WindowFrame.Unit.ROWS, WindowFrame.CURRENT_ROW, Optional.empty());
    List<WindowCall> calls =
        List.of(
            framed(1, AggregateFunction.MIN, number, trailing),
            framed(2, AggregateFunction.COUNT, number, trailing),
            framed(3, AggregateFunction.COUNT, number, rest));
    try (TestTaskContext scratch = new TestTaskContext(memory);
        BatchOperator window = overSeries(number, rows, calls, scratch)) {
      long first = 0;
      for (Batch batch = window.next();
          batch != null;
          first += batch.rows(), batch = window.next()) {
        assertColumn(batch, 1, first, row -> Math.max(row - back, 0));
        assertColumn(batch, 2, first, row -> Math.min(row, back) + 1);
        assertColumn(batch, 3, first, row -> rows - row);
      }
      assertThat(first).isEqualTo(rows);
      assertThat(scratch.context().counters().spilledBytes()).isPositive();
      assertThat(scratch.pool().peak()).isLessThanOrEqualTo(memory);
    }
  }

  @Test
  void rankingsRunningTotalsAndNearNeighboursNeverSpill() {
    Column number = TestRowSet.column(0, DataType.BIGINT);
    List<WindowCall> calls =
        List.of(
            new WindowCall.Ranking(TestRowSet.column(1, DataType.BIGINT), Kind.RANK),
            framed(2, AggregateFunction.COUNT, number, WindowFrame.UP_TO_PEERS),
            new WindowCall.LeadOrLag(TestRowSet.column(3, DataType.BIGINT), number, -5, number),
            new WindowCall.NthValue(
                TestRowSet.column(4, DataType.BIGINT), number, 1, WindowFrame.UP_TO_PEERS));
    try (TestTaskContext scratch = new TestTaskContext(1 << 10);
        BatchOperator window = overSeries(number, 100_000, calls, scratch)) {
      long first = 0;
      for (Batch batch = window.next();
          batch != null;
          first += batch.rows(), batch = window.next()) {
        assertColumn(batch, 1, first, row -> row + 1);
        assertColumn(batch, 2, first, row -> row + 1);
        assertColumn(batch, 3, first, row -> row < 5 ? row : row - 5);
        assertColumn(batch, 4, first, _ -> 0);
      }
      assertThat(first).isEqualTo(100_000);
      assertThat(scratch.context().counters().spilledBytes()).isZero();
    }
  }

  private static TestRowSet sample(Random random) {
    List<DataType> types = new ArrayList<>();
    Stream.generate(() -> TestRowSet.pick(random, TestRowSet.TYPES)).limit(3).forEach(types::add);
    types.add(DataType.BOOLEAN);
    return TestRowSet.random(
        random, types, random.nextInt(TestRowSet.pick(random, List.of(20, 200, 7000))));
  }

  private static List<List<Value>> withinLimit(
      TestRowSet sorted, TopNPerGroup plan, TestTaskContext scratch) {
    WindowCall rank =
        new WindowCall.Ranking(TestRowSet.column(9, DataType.BIGINT), plan.limit().kind());
    Window window = new Window(plan.keys(), plan.order(), List.of(rank), Optional.empty());
    return TestRowSet.drain(
            new WindowOperator(scratch.context(), window, sorted.operator(new Random(0))))
        .rows()
        .stream()
        .filter(row -> ((Value.Whole) row.getLast()).value() <= plan.limit().limit())
        .toList();
  }

  @Test
  void theResultsOfStringAggComeInBatchesOfBoundedBytes() {
    Column number = TestRowSet.column(0, DataType.BIGINT);
    Column entry = TestRowSet.column(1, DataType.BYTEA);
    byte[] packed = ByteBuffer.allocate(40).putInt(32, 32).array();
    Batch rows =
        Batch.of(
            1000,
            LongVector.generate(1000, row -> row),
            Vector.constant(DataType.BYTEA, Value.Binary.of(packed, 0, packed.length), 1000));
    AggregateCall joined =
        new AggregateCall(
            TestRowSet.column(2, DataType.TEXT),
            AggregateFunction.STRING_AGG,
            Optional.of(entry),
            Optional.empty());
    WindowCall running = new WindowCall.FramedAggregate(joined, WindowFrame.UP_TO_PEERS);
    Window window =
        new Window(
            List.of(), List.of(SortKey.ascending(number)), List.of(running), Optional.empty());
    List<Long> sizes = new ArrayList<>();
    try (TestTaskContext scratch = new TestTaskContext(TestOperatorStreams.PLENTY)) {
      TestOperatorStreams.drain(
          new WindowOperator(
              scratch.context(), window, BatchOperator.of(List.of(number, entry), List.of(rows))),
          batch -> sizes.add(((TextVector) batch.column(2)).totalLength()));
    }

    assertThat(sizes).allMatch(bytes -> bytes <= Batch.TARGET_BYTES);
    assertThat(sizes.stream().reduce(0L, Long::sum)).isEqualTo(32L * 1000 * 1001 / 2);
  }

  private static WindowCall framed(
      int id, AggregateFunction function, Column argument, WindowFrame frame) {
    Column output = TestRowSet.column(id, DataType.BIGINT);
    return new WindowCall.FramedAggregate(
        new AggregateCall(output, function, Optional.of(argument), Optional.empty()), frame);
  }

  private static BatchOperator overSeries(
      Column number, int rows, List<WindowCall> calls, TestTaskContext scratch) {
    return new WindowOperator(
        scratch.context(),
        new Window(List.of(), List.of(SortKey.ascending(number)), calls, Optional.empty()),
        RowGeneratorOperator.of(
            new GenerateSeries(number, 0, 1, rows), new TaskInput.Portion(0, 1)));
  }

  private static void assertColumn(
      Batch batch, int column, long first, LongUnaryOperator expected) {
    assertThat(Arrays.copyOf(((LongVector) batch.column(column)).values(), batch.rows()))
        .isEqualTo(LongStream.range(first, first + batch.rows()).map(expected).toArray());
  }
}
