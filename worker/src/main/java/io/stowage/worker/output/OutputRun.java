package io.stowage.worker.output;

import io.stowage.execution.operator.TaskCheckpoint;
import io.stowage.protocol.link.ShuffleReadSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Consecutive rows of a task output that are divided into the same buckets, if into any. */
sealed interface OutputRun {
  Optional<RowBuckets> buckets();

  /** The blocks of each span. */
  List<List<OutputBlock>> blocks(
      List<RowBuckets.Span> spans, ColumnSelection selection, TaskCheckpoint checkpoint);

  /** Assigns the buckets to the partitions of a route, or all to one if there is none. */
  default List<RowBuckets.Span> spansFor(Optional<ShuffleReadSpec.Route> route) {
    return route.isEmpty()
        ? List.of(RowBuckets.Span.WHOLE)
        : buckets().map(own -> own.spansFor(route.get())).orElse(List.of(RowBuckets.Span.MIXED));
  }

  record InMemory(Optional<RowBuckets> buckets, List<HeldPage> pages) implements OutputRun {
    @Override
    public List<List<OutputBlock>> blocks(
        List<RowBuckets.Span> spans, ColumnSelection selection, TaskCheckpoint checkpoint) {
      int count = buckets.map(own -> own.scheme().partitions()).orElse(1);
      return BlockCutter.cut(pages, count, spans, selection, checkpoint);
    }
  }

  /** A run that lies in its file bucket after bucket. */
  record OnDisk(Optional<RowBuckets> buckets, List<List<OutputBlock.Stored>> ofBucket)
      implements OutputRun {
    @Override
    public List<List<OutputBlock>> blocks(
        List<RowBuckets.Span> spans, ColumnSelection selection, TaskCheckpoint checkpoint) {
      List<List<OutputBlock>> all = new ArrayList<>();
      for (RowBuckets.Span span : spans) {
        all.add(new ArrayList<>());
        for (var bucket : ofBucket.subList(span.from(), Math.min(span.to(), ofBucket.size()))) {
          for (OutputBlock.Stored block : bucket) {
            checkpoint.check();
            all.getLast().add(block.select(selection));
          }
        }
      }
      return all;
    }
  }
}
