package io.stowage.execution.sort;

import io.stowage.columns.route.PartitionBoundIndex;
import io.stowage.columns.row.RowPacker;
import io.stowage.columns.row.RowPage;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.operator.IdleCoreLender;
import io.stowage.execution.operator.IdleCoreSubtask;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.DataType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * The first step of a sample sort: packs rows into pages whose buckets are ranges of their keys.
 */
final class SampledRangeSplitter {
  /** The mean size of a range, which is such that nearly all of them fit one batch. */
  private static final int ROWS_PER_RANGE = Batch.TARGET_ROWS * 11 / 16;

  private static final int MOST_RANGES = 1 << 10;
  private static final int SAMPLES_PER_RANGE = 16;

  /** A page should give each range this many adjacent rows, if that keeps it within the limit. */
  private static final int ROWS_PER_RANGE_AND_PAGE = 192;

  private static final long MOST_BYTES_PER_PAGE = 4 * RowPacker.BUFFER_BYTES;

  private SampledRangeSplitter() {}

  /**
   * Rows with equal prefixes share a range, and within a range the rows keep their order.
   *
   * @param batches is emptied, so that each batch can be collected once it has been packed
   * @param prefixes one for each row, which never decrease in the rows' sort order
   */
  static List<RowPage> split(
      List<DataType> types, Deque<Batch> batches, long[] prefixes, IdleCoreLender cores) {
    int ranges = Math.clamp(prefixes.length / ROWS_PER_RANGE, 2, MOST_RANGES);
    int bits = Integer.SIZE - Integer.numberOfLeadingZeros(ranges - 1);
    PartitionBoundIndex index = new PartitionBoundIndex(bounds(prefixes, ranges));
    List<Deque<Batch>> ofPage = new ArrayList<>();
    List<Integer> firstRows = new ArrayList<>();
    for (int row = 0; !batches.isEmpty(); ) {
      ofPage.add(new ArrayDeque<>());
      firstRows.add(row);
      int end = row + ROWS_PER_RANGE_AND_PAGE * ranges;
      for (long bytes = 0; !batches.isEmpty() && row < end && bytes < MOST_BYTES_PER_PAGE; ) {
        row += batches.getFirst().rows();
        bytes += batches.getFirst().expandedBytes();
        ofPage.getLast().add(batches.removeFirst());
      }
    }
    List<List<RowPage>> pages =
        Stream.<List<RowPage>>generate(ArrayList::new).limit(ofPage.size()).toList();
    IdleCoreSubtask.forEachPart(
        cores,
        pages.size(),
        number -> {
          RowSizeAndCancellationGuard.checkCancelled();
          RowPacker packer = new RowPacker(types, bits, Long.MAX_VALUE, pages.get(number)::add);
          VectorArena scratch = VectorArena.reusing();
          for (int row = firstRows.get(number); !ofPage.get(number).isEmpty(); ) {
            Batch batch = ofPage.get(number).removeFirst();
            long[] own = scratch.longs(batch.rows());
            System.arraycopy(prefixes, row, own, 0, batch.rows());
            packer.add(batch, index.countUpTo(own, batch.rows(), new int[batch.rows()]));
            scratch.recycle();
            row += batch.rows();
          }
          packer.flush();
        });
    return pages.stream().flatMap(List::stream).toList();
  }

  /** A prefix that fills several ranges gets one to itself, which is then split by what follows. */
  private static long[] bounds(long[] prefixes, int ranges) {
    long[] sample =
        new SplittableRandom(0)
            .ints((long) ranges * SAMPLES_PER_RANGE, 0, prefixes.length)
            .mapToLong(row -> prefixes[row])
            .sorted()
            .toArray();
    long[] bounds = new long[ranges - 1];
    for (int b = 0; b < bounds.length; b++) {
      long bound = sample[(b + 1) * SAMPLES_PER_RANGE];
      bounds[b] = bound == sample[b * SAMPLES_PER_RANGE] ? bound + 1 : bound;
    }
    return bounds;
  }
}
