package io.stowage.execution.join;

import io.stowage.columns.compare.SortKeyPrefixes;
import io.stowage.columns.route.PartitionBoundIndex;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.spill.BucketedRows;
import io.stowage.model.expr.Column;
import io.stowage.model.type.SortDirection;
import java.util.Arrays;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A hash join of a large build side with a probe side that is sorted by the first key. The build
 * rows are packed into ranges of that key, and each range gets a small table when the probe reaches
 * it. So the table stays in the cache, and however little memory there is, no probe row waits or
 * loses its place.
 *
 * <pre>
 *   build, as it comes   52 7 31 9 60 33      ranges   [7 9] [31 33] [52 60]
 *   probe                7 8 9 | 31 31 | 60
 * </pre>
 *
 * <p>A range that does not fit goes to an {@link OrderPreservingGraceJoin}.
 */
final class SortedProbeJoin implements BatchOperator {
  /** One table for fewer rows stays in the cache anyway. */
  private static final int FEWEST_ROWS = 1 << 17;

  private static final int ROWS_PER_TABLE = 2 * Batch.TARGET_ROWS;
  private static final int SAMPLES_PER_RANGE = 8;

  private final TaskContext context;
  private final ProbeBuildJoinSpec roles;
  private final SortKeyPrefixes order;
  private final BatchOperator probe;
  private final BinaryOperator<BatchOperator> onDisk;
  private final MemoryReservation memory;
  private final BucketedRows builds;

  /** The least prefix of each range but the first. */
  private final long[] bounds;

  private BatchOperator current;
  private int nextRange;

  // The probe batch whose rows from a position on are still to be joined.
  private Batch batch = Batch.of(0);
  private long[] prefixes = new long[0];
  private int position;

  /**
   * Reads and closes the build input, whose loaded rows choose the ranges.
   *
   * @param onDisk joins a build input that does not fit with a probe input
   */
  SortedProbeJoin(
      TaskContext context,
      ProbeBuildJoinSpec roles,
      SortDirection direction,
      JoinBuildLoader build,
      BatchOperator probe,
      BinaryOperator<BatchOperator> onDisk) {
    this.context = context;
    this.roles = roles;
    this.order = new SortKeyPrefixes(direction);
    this.probe = probe;
    this.onDisk = onDisk;
    this.memory = context.reserve();
    this.builds =
        new BucketedRows(context, roles.buildColumns(), BucketedRows.bucketBitsFor(context));
    this.current = BatchOperator.of(columns(), List.of());
    long[] sample = sample(build.loaded(), order, SAMPLES_PER_RANGE * builds.buckets());
    Arrays.sort(sample);
    this.bounds =
        IntStream.range(1, builds.buckets())
            .mapToLong(range -> sample[(int) ((long) range * sample.length / builds.buckets())])
            .toArray();
    pack(build);
  }

  /** A build side that comes in the probe's order is read from front to back as it is. */
  static boolean suits(List<Batch> loaded, boolean complete, SortDirection direction) {
    if (complete && loaded.stream().mapToLong(Batch::rows).sum() < FEWEST_ROWS) {
      return false;
    }
    long[] sample = sample(loaded, new SortKeyPrefixes(direction), Batch.TARGET_ROWS);
    int late = 0;
    long greatest = Long.MIN_VALUE;
    for (long prefix : sample) {
      late += prefix < greatest ? 1 : 0;
      greatest = Math.max(greatest, prefix);
    }
    return late > sample.length / 4;
  }

  /** The prefixes of at least so many evenly spaced rows. */
  private static long[] sample(List<Batch> batches, SortKeyPrefixes order, int size) {
    int[] rows = new int[Math.ceilDiv(size, batches.size())];
    long[] sample = new long[rows.length * batches.size()];
    for (int number = 0; number < batches.size(); number++) {
      Batch some = batches.get(number);
      Arrays.setAll(rows, i -> (int) ((long) i * some.rows() / rows.length));
      order.fill(some.column(0).gather(rows, rows.length), sample, number * rows.length);
    }
    return sample;
  }

  private void pack(BatchOperator build) {
    PartitionBoundIndex index = new PartitionBoundIndex(bounds);
    VectorArena scratch = VectorArena.reusing();
    try (build) {
      for (Batch rows = build.next(); rows != null; rows = build.next()) {
        context.checkCancelled();
        builds.add(rows, index.countUpTo(prefixesOf(rows), rows.rows(), scratch.ints(rows.rows())));
        scratch.recycle();
      }
    }
    builds.flush();
  }

  private long[] prefixesOf(Batch rows) {
    prefixes = prefixes.length < rows.rows() ? new long[rows.rows()] : prefixes;
    order.fill(rows.column(0), prefixes, 0);
    return prefixes;
  }

  @Override
  public List<Column> columns() {
    return roles.join().output();
  }

  @Override
  public @Nullable Batch next() {
    Batch rows = current.next();
    while (rows == null && nextRange < builds.buckets()) {
      current.close();
      memory.close();
      current = joinNextRanges();
      rows = current.next();
    }
    return rows;
  }

  private BatchOperator joinNextRanges() {
    // A join with an empty table may have left its probe rows unread.
    while (nextRange > 0 && nextProbeRows() != null) {
      context.checkCancelled();
    }
    int from = nextRange;
    nextRange = Math.max(from + 1, builds.endWithin(from, ROWS_PER_TABLE));
    JoinBuildLoader build =
        new JoinBuildLoader(roles.join(), roles.build(), builds.read(from, nextRange), memory);
    BatchOperator rows =
        new SingleInputOperator(BatchOperator.of(roles.probeColumns(), List.of())) {
          @Override
          public @Nullable Batch next() {
            return nextProbeRows();
          }
        };
    return build.load()
        ? new HashJoinProbe(context, roles, build.table(), rows)
        : onDisk.apply(build, rows);
  }

  /** The next probe rows, or null if they belong to {@link #nextRange} or a later one. */
  private @Nullable Batch nextProbeRows() {
    if (position == batch.rows()) {
      Batch next = probe.next();
      if (next == null) {
        return null;
      }
      batch = next;
      position = 0;
      prefixesOf(next);
    }
    int from = position;
    if (nextRange == builds.buckets() || prefixes[batch.rows() - 1] < bounds[nextRange - 1]) {
      position = batch.rows();
    }
    while (position < batch.rows() && prefixes[position] < bounds[nextRange - 1]) {
      position++;
    }
    return from == position ? null : batch.slice(from, position);
  }

  @Override
  public void close() {
    nextRange = builds.buckets();
    CloseableResource.closeAll(List.of(current, builds, memory::close, probe));
  }
}
