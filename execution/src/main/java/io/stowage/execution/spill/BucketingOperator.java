package io.stowage.execution.spill;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.hash.KeyBuckets;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.BucketCursor;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Offers buckets for an input that has none, such as an exchange whose rows came coded. If it is
 * asked for them, it packs all rows by those keys. Otherwise it passes the rows on as they come.
 */
public final class BucketingOperator extends SingleInputOperator implements BucketCursor {
  /** Neighbouring buckets are returned as one while they have no more rows than this. */
  private static final int MERGED_ROWS = 2 * Batch.TARGET_ROWS;

  /** No table that overflows divides its rows by the same hash. */
  private static final int HASH_DEPTH = -1;

  private final TaskContext context;
  private @Nullable BucketedRows packed;
  private BatchOperator current;
  private boolean reuseAllowed;
  private long bytesPerRow;
  private int nextBucket;

  public BucketingOperator(TaskContext context, BatchOperator input) {
    super(input);
    this.context = context;
    this.current = input;
  }

  @Override
  public void allowReuse() {
    reuseAllowed = true;
    current.allowReuse();
  }

  @Override
  public Optional<BucketCursor> inBuckets(List<Column> keys) {
    return input.inBuckets(keys).or(() -> Optional.of(pack(keys)));
  }

  private BucketCursor pack(List<Column> keys) {
    int bits = BucketedRows.bucketBitsFor(context);
    int[] positions = positionsOf(keys);
    KeyBuckets buckets = new KeyBuckets(bits, HASH_DEPTH);
    BucketedRows rows = new BucketedRows(context, columns(), bits);
    packed = rows;
    input.forEachLent(
        batch -> {
          rows.add(batch, buckets.of(batch.project(positions)));
          bytesPerRow = Math.max(bytesPerRow, batch.expandedBytes() / batch.rows());
        });
    input.close();
    rows.flush();
    current = BatchOperator.of(columns(), List.of());
    return this;
  }

  @Override
  public long bucket() {
    return nextBucket;
  }

  @Override
  public long mostRows() {
    BucketedRows rows = Objects.requireNonNull(packed);
    return IntStream.range(0, rows.buckets())
        .mapToLong(bucket -> rows.rows(bucket, bucket + 1))
        .reduce(MERGED_ROWS, Math::max);
  }

  @Override
  public long mostBytes() {
    return bytesPerRow * mostRows();
  }

  @Override
  public @Nullable Batch next() {
    Batch batch = current.next();
    while (batch == null && packed != null && nextBucket < packed.buckets()) {
      int from = nextBucket;
      nextBucket = Math.max(from + 1, packed.endWithin(from, MERGED_ROWS));
      current = packed.read(from, nextBucket);
      if (reuseAllowed) {
        current.allowReuse();
      }
      batch = current.next();
    }
    return batch;
  }

  @Override
  public void close() {
    current.close();
    input.close();
    if (packed != null) {
      packed.close();
      packed = null;
    }
  }
}
