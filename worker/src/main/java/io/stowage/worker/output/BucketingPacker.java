package io.stowage.worker.output;

import io.stowage.columns.route.PartitionRouter;
import io.stowage.columns.row.RowPacker;
import io.stowage.columns.row.RowPage;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.layout.Scheme;
import io.stowage.model.type.DataType;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Routes rows to their buckets, and packs them into pages. */
public final class BucketingPacker {
  private final Optional<RowBuckets> buckets;
  private final Optional<PartitionRouter> router;
  private final RowPacker packer;
  private final VectorArena scratch = VectorArena.reusing();

  /** Without buckets, the pages keep the order of the rows. {@code sink} owns each page. */
  public BucketingPacker(
      List<DataType> types, Optional<RowBuckets> buckets, long pageBytes, Consumer<RowPage> sink) {
    Optional<Scheme> scheme = buckets.map(RowBuckets::scheme);
    int count = scheme.map(Scheme::partitions).orElse(1);
    this.buckets = buckets;
    this.router = scheme.map(PartitionRouter::of);
    this.packer =
        new RowPacker(
            types, Integer.SIZE - Integer.numberOfLeadingZeros(count - 1), pageBytes, sink);
  }

  /** Copies the rows, so the batch may be lent. */
  public void add(Batch batch) {
    if (buckets.isEmpty()) {
      packer.add(batch);
      return;
    }
    Batch keys = buckets.get().keysOf(batch);
    int[] ofRow = router.orElseThrow().partitions(keys, scratch);
    buckets
        .get()
        .route()
        .nullKeyPartition()
        .ifPresent(bucket -> redirectNulls(keys, ofRow, bucket));
    packer.add(batch, ofRow);
    scratch.recycle();
  }

  public void flush() {
    packer.flush();
  }

  private static void redirectNulls(Batch keys, int[] ofRow, int bucket) {
    for (Vector key : keys.columns()) {
      for (int row = 0; row < keys.rows(); row++) {
        ofRow[row] = key.isNull(row) ? bucket : ofRow[row];
      }
    }
  }
}
