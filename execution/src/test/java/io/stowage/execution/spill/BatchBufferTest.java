package io.stowage.execution.spill;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.sample.Sample;
import io.stowage.execution.sample.Scratch;
import io.stowage.model.type.DataType;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class BatchBufferTest {
  @Property(tries = 40)
  void returnsItsRowsInOrderAnyNumberOfTimes(@ForAll Random random) {
    try (Scratch scratch = Scratch.any(random)) {
      Sample sample = Sample.random(random, random.nextInt(4), random.nextInt(3000));
      BatchBuffer buffer = new BatchBuffer(scratch.context(), sample.columns());
      for (int filling = 0; filling < 2; filling++) {
        Operator input = sample.operator(random);
        for (Batch batch = input.next(); batch != null; batch = input.next()) {
          buffer.append(batch);
        }
        assertThat(buffer.rows()).isEqualTo(sample.rows().size());
        assertThat(Sample.drain(buffer.read())).isEqualTo(sample);
        assertThat(Sample.drain(buffer.drain())).isEqualTo(sample);
      }
    }
  }

  @Test
  void theContextReleasesWhatAFailedOperatorLeft() {
    try (Scratch scratch = new Scratch(1 << 16)) {
      TaskContext context = scratch.context();
      BatchBuffer buffer = new BatchBuffer(context, List.of(Sample.column(0, DataType.BIGINT)));
      while (!buffer.hasSpilled()) {
        buffer.append(Batch.of(1000, LongVector.of(new long[1000])));
      }
      assertThat(scratch.pool().used()).isPositive();
      assertThat(context.counters().spilledBytes()).isPositive();
      context.close();
    }
  }
}
