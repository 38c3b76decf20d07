package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.BucketCursor;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.CoalesceBatchesOperator;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.HashAggregate;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates its input by hashing. If the input comes in buckets of its keys, as it does from an
 * exchange, each bucket is aggregated and returned by itself, so the table stays in the cache.
 */
public final class HashAggregateOperator extends SingleInputOperator {
  private final List<Column> columns;
  private final List<Column> keys;
  private final SpillingHashAggregation aggregation;
  private Optional<BucketCursor> buckets = Optional.empty();
  private long bucket;
  private boolean started;

  /** The first batch of the next bucket. */
  private @Nullable Batch ahead;

  public HashAggregateOperator(TaskContext context, HashAggregate plan, BatchOperator input) {
    super(AggregateAccumulatorSet.bounded(plan.aggregate(), new CoalesceBatchesOperator(input)));
    columns = plan.columns(List.of(input.columns()));
    keys = plan.aggregate().keys();
    aggregation = new SpillingHashAggregation(context, plan.aggregate(), input.columns());
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public void allowReuse() {
    aggregation.allowReuse();
  }

  @Override
  public Optional<BucketCursor> inBuckets(List<Column> wanted) {
    buckets = input.inBuckets(wanted.stream().filter(keys::contains).toList());
    return buckets.map(_ -> () -> bucket);
  }

  @Override
  public @Nullable Batch next() {
    if (!started) {
      started = true;
      input.allowReuse();
      buckets = buckets.or(() -> input.inBuckets(keys));
      buckets.ifPresent(_ -> aggregation.expectBuckets());
      ahead = input.next();
      addBucket();
    }
    Batch results = aggregation.next();
    while (results == null && ahead != null) {
      addBucket();
      results = aggregation.next();
    }
    if (results == null) {
      aggregation.clear();
    }
    return results;
  }

  private void addBucket() {
    BucketCursor cursor = buckets.orElse(BucketCursor.SINGLE);
    bucket = cursor.bucket();
    for (; ahead != null && cursor.bucket() == bucket; ahead = input.next()) {
      aggregation.add(ahead);
    }
    if (ahead == null) {
      input.close();
    }
  }

  @Override
  public void close() {
    CloseableResource.closeAll(List.of(aggregation, input));
  }
}
