package io.stowage.execution.spill;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.sample.TestRowSet;
import io.stowage.execution.sample.TestTaskContext;
import io.stowage.model.type.DataType;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class SpillableBatchBufferTest {
  @Property(tries = 40)
  void returnsItsRowsInOrderAnyNumberOfTimes(@ForAll Random random) {
    try (TestTaskContext scratch = TestTaskContext.any(random)) {
      TestRowSet sample = TestRowSet.random(random, random.nextInt(4), random.nextInt(3000));
      SpillableBatchBuffer buffer = new SpillableBatchBuffer(scratch.context(), sample.columns());
      for (int filling = 0; filling < 2; filling++) {
        BatchOperator input = sample.operator(random);
        for (Batch batch = input.next(); batch != null; batch = input.next()) {
          buffer.append(batch);
        }
        assertThat(buffer.rows()).isEqualTo(sample.rows().size());
        assertThat(TestRowSet.drain(buffer.read())).isEqualTo(sample);
        assertThat(TestRowSet.drain(buffer.drain())).isEqualTo(sample);
      }
    }
  }

  @Test
  void theContextReleasesWhatAFailedOperatorLeft() {
    try (TestTaskContext scratch = new TestTaskContext(1 << 16)) {
      TaskContext context = scratch.context();
      SpillableBatchBuffer buffer =
          new SpillableBatchBuffer(context, List.of(TestRowSet.column(0, DataType.BIGINT)));
      while (!buffer.hasSpilled()) {
        buffer.append(Batch.of(1000, LongVector.of(new long[1000])));
      }
      assertThat(scratch.pool().used()).isPositive();
      assertThat(context.counters().spilledBytes()).isPositive();
      context.close();
    }
  }
}
