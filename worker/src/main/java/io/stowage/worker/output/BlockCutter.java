package io.stowage.worker.output;

import io.stowage.columns.row.RowPage;
import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.TaskCheckpoint;
import io.stowage.model.type.DataSize;
import java.util.ArrayList;
import java.util.List;

/** Cuts ranges of pages, and merges small ones, into the blocks of one stream of rows. */
final class BlockCutter {
  private final ColumnSelection selection;
  private final int buckets;
  private final List<OutputBlock> blocks = new ArrayList<>();
  private final List<OutputBlock.InPages.Slice> slices = new ArrayList<>();
  private DataSize measure = DataSize.ZERO;

  private BlockCutter(ColumnSelection selection, int buckets) {
    this.selection = selection;
    this.buckets = buckets;
  }

  /** The blocks of each span, for pages that are divided into so many buckets. */
  static List<List<OutputBlock>> cut(
      List<HeldPage> pages,
      int buckets,
      List<RowBuckets.Span> spans,
      ColumnSelection selection,
      TaskCheckpoint checkpoint) {
    List<BlockCutter> cutters =
        spans.stream().map(_ -> new BlockCutter(selection, buckets)).toList();
    for (HeldPage held : pages) {
      checkpoint.check();
      try (RowPage page = held.open(selection.positions())) {
        for (int i = 0; i < spans.size(); i++) {
          cutters
              .get(i)
              .add(held, page, page.start(spans.get(i).from()), page.start(spans.get(i).to()));
        }
      }
    }
    cutters.forEach(BlockCutter::endBlock);
    return cutters.stream().map(cutter -> cutter.blocks).toList();
  }

  private void add(HeldPage held, RowPage page, int start, int end) {
    for (int from = start; from < end; ) {
      int to = (int) Math.min(end, from + (BlockRows.MOST_ROWS - measure.rows()));
      addFitting(held, page, from, to);
      if (measure.rows() == BlockRows.MOST_ROWS) {
        endBlock();
      }
      from = to;
    }
  }

  private void addFitting(HeldPage held, RowPage page, int from, int to) {
    DataSize more = page.measure(from, to);
    if (!fits(more) && to - from > 1) {
      addFitting(held, page, from, (from + to) >>> 1);
      addFitting(held, page, (from + to) >>> 1, to);
      return;
    }
    if (!fits(measure.plus(more))) {
      endBlock();
    }
    slices.add(new OutputBlock.InPages.Slice(held, from, to));
    measure = measure.plus(more);
  }

  /** A NULL weighs nothing, but takes its place in a vector. */
  private boolean fits(DataSize size) {
    return Math.max(size.bytes(), size.rows() * selection.positions().length * Long.BYTES)
        <= Batch.TARGET_BYTES;
  }

  private void endBlock() {
    if (!slices.isEmpty()) {
      blocks.add(new OutputBlock.InPages(slices, selection, buckets, measure));
      slices.clear();
      measure = DataSize.ZERO;
    }
  }
}
