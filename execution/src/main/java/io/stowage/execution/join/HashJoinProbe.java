package io.stowage.execution.join;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Streams the probe side past a hash table, and then returns the unpaired build rows that the
 * join's kind requires.
 */
final class HashJoinProbe extends SingleInputOperator {
  private final List<Column> columns;
  private final JoinOutputProducer producer;
  private final BiConsumer<Batch, JoinMatchCandidates> finder;
  private boolean probing;

  HashJoinProbe(
      TaskContext context, ProbeBuildJoinSpec roles, JoinHashTable table, BatchOperator probe) {
    super(probe);
    columns = roles.join().output();
    producer = new JoinOutputProducer(context, roles, roles.unpairedProbeRows());
    producer.setBuild(table);
    finder = table.finder();
    probing =
        table.rows().rows() > 0 || roles.unpairedProbeRows() == UnpairedRowOutputMode.UNMATCHED;
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public @Nullable Batch next() {
    while (probing) {
      Batch rows = producer.next();
      if (rows != null) {
        return rows;
      }
      Batch batch = input.next();
      if (batch == null) {
        probing = false;
      } else {
        finder.accept(batch, producer.candidates());
        producer.setProbe(batch, 0, batch.rows());
      }
    }
    return producer.nextOfBuild();
  }
}
