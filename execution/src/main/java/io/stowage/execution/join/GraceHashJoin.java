package io.stowage.execution.join;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.hash.KeyBuckets;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.LazyOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.rowwise.FilterOperator;
import io.stowage.execution.spill.BucketedRows;
import io.stowage.execution.spill.SpillableBatchBuffer;
import io.stowage.model.expr.Column;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A hybrid Grace hash join, for a build side whose table does not fit in memory. The build rows are
 * packed into buckets, which takes a fraction of a table's memory. The first buckets get a table,
 * as many as fit, and their probe rows are joined as they come. The other probe rows are packed
 * too, and joined bucket by bucket afterwards. Only pages that do not fit are spilled.
 *
 * <p>A bucket that still does not fit is split again if the last split at least halved it, and
 * otherwise goes to a {@link BlockNestedLoopJoin}.
 */
final class GraceHashJoin implements BatchOperator {
  /** Neighbouring buckets share a table while they have no more build rows than this. */
  private static final int ROWS_PER_TABLE = 4 * Batch.TARGET_ROWS;

  /** A table for fewer than one in so many buckets saves less than it costs to pick its rows. */
  private static final int SMALLEST_SHARE = 4;

  private final TaskContext context;
  private final ProbeBuildJoinSpec roles;
  private final MemoryReservation memory;
  private final long tableBytesPerRow;
  private final int depth;
  private final KeyBuckets buckets;
  private final BucketedRows builds;
  private final BucketedRows probes;
  private @Nullable BatchOperator current;
  private boolean reuseAllowed;
  private int nextBucket;

  /** Reads and closes the build input, from which rows that cannot match have been dropped. */
  GraceHashJoin(
      TaskContext context, ProbeBuildJoinSpec roles, BatchOperator build, BatchOperator probe) {
    this(context, roles, build, probe, 0);
  }

  private GraceHashJoin(
      TaskContext context,
      ProbeBuildJoinSpec roles,
      BatchOperator build,
      BatchOperator probe,
      int depth) {
    int bits = BucketedRows.bucketBitsFor(context);
    this.context = context;
    this.roles = roles;
    this.memory = context.reserve();
    this.depth = depth;
    this.buckets = new KeyBuckets(bits, depth);
    this.builds = new BucketedRows(context, roles.buildColumns(), bits);
    this.probes = new BucketedRows(context, roles.probeColumns(), bits);
    this.tableBytesPerRow = packBuild(build);
    this.current = new LazyOperator(columns(), () -> joinFirstBuckets(probe));
  }

  @Override
  public List<Column> columns() {
    return roles.join().output();
  }

  /** The caller has allowed it of the probe input itself. */
  @Override
  public void allowReuse() {
    reuseAllowed = true;
  }

  @Override
  public @Nullable Batch next() {
    while (current != null) {
      Batch rows = current.next();
      if (rows != null) {
        return rows;
      }
      current.close();
      memory.close();
      current = nextBucket < builds.buckets() ? joinNextBuckets() : null;
    }
    return null;
  }

  /** Returns the memory that a table would need for each row. */
  private long packBuild(BatchOperator build) {
    JoinBuildLoader sizer = new JoinBuildLoader(roles.join(), roles.build(), build, memory);
    long bytes = 0;
    try (build) {
      for (Batch batch = build.next(); batch != null; batch = build.next()) {
        Batch kept = batch.compact();
        bytes += sizer.bytesToBuild(kept);
        builds.add(kept, bucketsOf(kept));
      }
    }
    builds.flush();
    return 1 + bytes / Math.max(1, builds.rows(0, builds.buckets()));
  }

  /** Reads the whole probe input, and returns the join of the buckets that fit one table. */
  private BatchOperator joinFirstBuckets(BatchOperator probe) {
    int end = builds.endWithin(0, memory.allowance() * 7 / 8 / tableBytesPerRow);
    JoinBuildLoader loader = loader(0, end);
    if (end >= builds.buckets() / SMALLEST_SHARE && builds.rows(0, end) > 0 && loader.load()) {
      nextBucket = end;
      return new HashJoinProbe(
          context, roles, loader.table(), new FilterOperator(this::deferLaterBuckets, probe));
    }
    loader.close();
    try (probe) {
      for (Batch batch = probe.next(); batch != null; batch = probe.next()) {
        probes.add(batch, bucketsOf(batch));
      }
    }
    return BatchOperator.of(columns(), List.of());
  }

  /** Returns the probe rows whose bucket has a table now. */
  private Batch deferLaterBuckets(Batch batch) {
    int[] bucketOfRow = bucketsOf(batch);
    int[] now = batch.arena().ints(batch.rows());
    int[] later = batch.arena().ints(batch.rows());
    int deferred = 0;
    for (int row = 0; row < batch.rows(); row++) {
      int bucket = bucketOfRow[row];
      now[row - deferred] = row;
      later[deferred] = row;
      bucketOfRow[deferred] = bucket;
      deferred += (nextBucket - 1 - bucket) >>> 31;
    }
    probes.add(batch.select(later, deferred), bucketOfRow);
    return batch.select(now, batch.rows() - deferred);
  }

  private BatchOperator joinNextBuckets() {
    probes.flush();
    int from = nextBucket;
    long affordable = memory.allowance() / 2 / tableBytesPerRow;
    nextBucket = Math.max(from + 1, builds.endWithin(from, Math.min(ROWS_PER_TABLE, affordable)));
    long buildRows = builds.rows(from, nextBucket);
    if (!canReturnRows(buildRows > 0, probes.rows(from, nextBucket) > 0)) {
      return BatchOperator.of(columns(), List.of());
    }
    JoinBuildLoader build = loader(from, nextBucket);
    BatchOperator probe = probes.read(from, nextBucket);
    if (build.load()) {
      if (reuseAllowed) {
        probe.allowReuse();
      }
      return new HashJoinProbe(context, roles, build.table(), probe);
    }
    if (buildRows <= builds.rows(0, builds.buckets()) / 2) {
      return new GraceHashJoin(context, roles, build, probe, depth + 1);
    }
    SpillableBatchBuffer probeRows = new SpillableBatchBuffer(context, roles.probeColumns());
    probe.forEachLent(probeRows::append);
    return new BlockNestedLoopJoin(context, roles, build, probeRows);
  }

  private JoinBuildLoader loader(int from, int to) {
    return new JoinBuildLoader(roles.join(), roles.build(), builds.read(from, to), memory);
  }

  private int[] bucketsOf(Batch batch) {
    return buckets.of(JoinInputProjection.keys(batch, roles.keyCount()));
  }

  private boolean canReturnRows(boolean hasBuild, boolean hasProbe) {
    return (hasBuild && hasProbe)
        || (hasBuild && roles.unpairedBuildRows() == UnpairedRowOutputMode.UNMATCHED)
        || (hasProbe && roles.unpairedProbeRows() == UnpairedRowOutputMode.UNMATCHED);
  }

  @Override
  public void close() {
    List<CloseableResource> all = new ArrayList<>(List.of(builds, probes));
    all.add(memory::close);
    if (current != null) {
      all.addFirst(current);
    }
    current = null;
    CloseableResource.closeAll(all);
  }
}
