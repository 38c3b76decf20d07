package io.stowage.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.RandomVectors;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.rowwise.ExpandOperator;
import io.stowage.execution.rowwise.ProjectOperator;
import io.stowage.execution.sample.TestOperatorStreams;
import io.stowage.execution.sample.TestTaskContext;
import io.stowage.execution.spill.BucketingOperator;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.model.type.DataSize;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class DistinctAggregateFusionTest {
  private static final Column KEY = new Column(0, "key", DataType.BIGINT);
  private static final Column VALUE = new Column(2, "value", DataType.INTEGER);

  @Property(tries = 200)
  void onePassGivesWhatBothAggregatesDo(@ForAll long seed) {
    RandomVectors samples = new RandomVectors(seed);
    Column distinct = new Column(1, "distinct", samples.types(1).getFirst());
    List<Column> columns = List.of(KEY, distinct, VALUE);
    List<List<Value>> rows = new ArrayList<>();
    for (int key = samples.below(6); key > 0; key--) {
      int count = samples.pick(List.of(1, 3, 40, 900));
      List<List<Value>> some = samples.rows(List.of(distinct.type(), VALUE.type()), count);
      for (int row = 0; row < 2 * count; row++) {
        Value first = key == 1 ? Value.NULL : new Value.Whole(key);
        rows.add(List.of(first, samples.pick(some).getFirst(), samples.pick(some).getLast()));
      }
    }
    AggregateCall count = call(3, AggregateFunction.COUNT, DataType.BIGINT, VALUE);
    AggregateCall sum = call(4, AggregateFunction.SUM, DataType.BIGINT, VALUE);
    AggregateCall max = call(5, AggregateFunction.MAX, DataType.INTEGER, VALUE);
    boolean sorted = samples.below(2) == 0;
    List<Column> segment = sorted ? List.of(KEY) : List.of();
    StreamAggregate lower =
        new StreamAggregate(
            Aggregate.of(List.of(KEY, distinct), List.of(count, sum, max)), segment);
    List<AggregateCall> combined =
        List.of(
            call(6, AggregateFunction.COUNT, DataType.BIGINT, distinct),
            call(7, AggregateFunction.SUM, NumericType.PLAIN, count.output()),
            call(8, AggregateFunction.SUM, NumericType.PLAIN, sum.output()),
            call(9, AggregateFunction.MAX, DataType.INTEGER, max.output()),
            call(10, AggregateFunction.SUM, NumericType.PLAIN, KEY));
    StreamAggregate upper = new StreamAggregate(Aggregate.of(List.of(KEY), combined), segment);

    try (TestTaskContext scratch = new TestTaskContext(samples.pick(List.of(4096, 1 << 28)))) {
      TaskContext context = scratch.context();
      BatchOperator first =
          new StreamAggregateOperator(
              context, lower, TestOperatorStreams.source(samples, columns, rows));
      List<List<Value>> groups = TestOperatorStreams.rows(first);
      BatchOperator second =
          new StreamAggregateOperator(
              context, upper, TestOperatorStreams.source(samples, first.columns(), groups));
      List<DataSize> reported = new ArrayList<>();
      BatchOperator input =
          sorted
              ? TestOperatorStreams.source(samples, columns, rows)
              : samples.below(3) == 0
                  ? new BucketingOperator(
                      context, TestOperatorStreams.source(samples, columns, rows))
                  : TestOperatorStreams.inBuckets(samples, columns, rows);
      BatchOperator fused =
          DistinctAggregateFusion.of(upper, lower)
              .orElseThrow()
              .over(context, input, reported::add, same -> same);

      assertThat(TestOperatorStreams.multiset(TestOperatorStreams.rows(fused)))
          .isEqualTo(TestOperatorStreams.multiset(TestOperatorStreams.rows(second)));
      DataSize claimed = reported.stream().reduce(DataSize.ZERO, DataSize::plus);
      assertThat(claimed.rows()).isEqualTo(groups.size());
      assertThat(claimed.bytes())
          .isLessThanOrEqualTo(Batch.ofRows(first.types(), groups).measure(first.types()).bytes());
    }
  }

  @Test
  void bucketsPassOnlyThroughColumnsThatAreKept() {
    RandomVectors samples = new RandomVectors(1);
    Column copy = new Column(5, "copy", KEY.type());
    Expand expand =
        new Expand(
            List.of(KEY),
            List.of(copy),
            List.of(List.of(KEY), List.of(Literal.nullOf(KEY.type()))));
    Project project =
        new Project(
            List.of(Project.Assignment.keep(KEY), new Project.Assignment(copy, Literal.bigint(1))));
    for (Column key : List.of(KEY, copy)) {
      Supplier<BatchOperator> input =
          () -> TestOperatorStreams.inBuckets(samples, List.of(KEY), List.of());
      assertThat(new ExpandOperator(expand, input.get()).inBuckets(List.of(key)).isPresent())
          .isEqualTo(ProjectOperator.of(project, input.get()).inBuckets(List.of(key)).isPresent())
          .isEqualTo(key.equals(KEY));
    }
  }

  @Test
  void aCallThatNeedsTheLowerGroupsThemselvesIsNotFused() {
    AggregateCall sum = call(3, AggregateFunction.SUM, DataType.BIGINT, VALUE);
    AggregateCall largestSum = call(4, AggregateFunction.MAX, DataType.BIGINT, sum.output());
    assertThat(
            DistinctAggregateFusion.of(
                new HashAggregate(Aggregate.of(List.of(KEY), List.of(largestSum))),
                new HashAggregate(Aggregate.of(List.of(KEY, VALUE), List.of(sum)))))
        .isEmpty();
  }

  private static AggregateCall call(int id, AggregateFunction function, DataType type, Column of) {
    return new AggregateCall(
        new Column(id, "c" + id, type), function, Optional.of(of), Optional.empty());
  }
}
