package io.stowage.execution.task;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.BatchSizeLimiter;
import io.stowage.execution.operator.BucketCursor;
import io.stowage.execution.operator.ReleasedAtEndOperator;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.execution.operator.TaskCheckpoint;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Exchange;
import io.stowage.model.type.DataSize;
import io.stowage.model.type.DataType;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the rows and bytes that each plan node of one task returns, and times it. The same wrapper
 * also cuts oversized batches and calls the checkpoint between operators.
 */
final class OperatorMetrics {
  /** A row is read, computed, copied and encoded, and no operator reserves memory for that. */
  private static final int COPIES_IN_HAND = 6;

  private final MemoryReservation wideRowMemory;
  private final long[] rows;
  private final long[] bytes;
  private final TaskInputOutput links;
  private final OperatorTimer timer;

  /**
   * {@code wideRowMemory} accounts for the copies of very wide rows that are passed between
   * operators.
   */
  OperatorMetrics(int nodes, TaskInputOutput links, MemoryReservation wideRowMemory) {
    this.wideRowMemory = wideRowMemory;
    this.rows = new long[nodes];
    this.bytes = new long[nodes];
    this.links = links;
    this.timer = new OperatorTimer(nodes, links.checkpoint());
  }

  BatchOperator meter(NumberedPlanNode node, BatchOperator operator) {
    List<DataType> types = operator.types();
    return new SingleInputOperator(new BatchSizeLimiter(new ReleasedAtEndOperator(operator))) {
      @Override
      public void allowReuse() {
        input.allowReuse();
      }

      @Override
      public Optional<BucketCursor> inBuckets(List<Column> keys) {
        int caller = timer.switchTo(node.number());
        Optional<BucketCursor> buckets = input.inBuckets(keys);
        timer.switchTo(caller);
        return buckets;
      }

      @Override
      public @Nullable Batch next() {
        links.checkpoint().check();
        int caller = timer.switchTo(node.number());
        Batch batch = input.next();
        if (batch != null) {
          if (batch.rows() == 1) {
            wideRowMemory.resize(
                Math.max(
                    wideRowMemory.bytes(),
                    COPIES_IN_HAND * Math.max(0, batch.expandedBytes() - Batch.TARGET_BYTES)));
          }
          rows[node.number()] += batch.rows();
          bytes[node.number()] += node.countsBytes() ? batch.measure(types).bytes() : 0;
          if (node.plan().operator() instanceof Exchange) {
            rows[node.input().number()] += batch.rows();
          }
          links.observer().observe(node.number(), node.plan(), batch);
        }
        timer.switchTo(caller);
        return batch;
      }
    };
  }

  OperatorTimer timer() {
    return timer;
  }

  TaskCheckpoint checkpoint() {
    return links.checkpoint();
  }

  /** The measures of a node and of all below it. */
  List<DataSize> of(NumberedPlanNode subtree) {
    return IntStream.range(subtree.number(), subtree.end())
        .mapToObj(node -> new DataSize(rows[node], bytes[node]))
        .toList();
  }

  /** Takes over what another task measured. */
  void adopt(NumberedPlanNode subtree, List<DataSize> measured) {
    for (int i = 0; i < measured.size(); i++) {
      rows[subtree.number() + i] = measured.get(i).rows();
      bytes[subtree.number() + i] = measured.get(i).bytes();
    }
  }

  /** Counts rows of a node. */
  void add(NumberedPlanNode node, DataSize measure) {
    rows[node.number()] += measure.rows();
    bytes[node.number()] += measure.bytes();
  }
}
