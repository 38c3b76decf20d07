package io.stowage.worker.output;

import io.stowage.columns.row.RowUnpacker;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.operator.TaskCheckpoint;
import io.stowage.model.type.DataType;
import io.stowage.protocol.link.ShuffleReadSpec;
import java.io.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Gives the buckets of a task output their receivers. A bucket that lies within one of the reader's
 * partitions is only listed. The rows of any other are routed and packed again, in their order.
 * That happens when the plan has changed its keys or cuts, and to ranges, whose bounds come last.
 */
final class TaskOutputPartitioner {
  private final ColumnSelection selection;
  private final List<DataType> types;

  /** With keys by their positions among the reader's columns. Empty if there is one partition. */
  private final Optional<ShuffleReadSpec.Route> route;

  private final Optional<ShuffleReadSpec.Route> routeOfOutput;

  TaskOutputPartitioner(List<DataType> available, ShuffleReadSpec readSpec) {
    selection = ColumnSelection.of(available, readSpec.scan());
    types = selection.types();
    route =
        readSpec
            .route()
            .filter(_ -> readSpec.partitions() > 1)
            .map(it -> RowBuckets.byPosition(it, readSpec.scan().columns()));
    routeOfOutput =
        route.map(it -> RowBuckets.renumbered(it, key -> selection.positions()[key.id()]));
  }

  /** Whether no row would be read from disk or routed. */
  boolean onlyLists(PackedRowStore output) {
    return output.runs().stream()
        .allMatch(
            run ->
                run instanceof OutputRun.InMemory
                    && (route.isEmpty()
                        || run.buckets().map(RowBuckets::route).equals(routeOfOutput)));
  }

  /** A store for the rows that are routed again, with fine buckets if they are expected to pay. */
  PackedRowStore newStore(TaskOutputMemoryBudget space, OptionalLong groupedRows) {
    return new PackedRowStore(
        types,
        route.map(
            it ->
                RowBuckets.of(
                    it, groupedRows.orElse(0), groupedRows.isPresent() && !space.savesBytes())),
        space);
  }

  PartitionedTaskOutput partition(
      PackedRowStore output, PackedRowStore rerouted, boolean anyOrder, TaskCheckpoint checkpoint) {
    PartitionedTaskOutput result = new PartitionedTaskOutput(types, anyOrder);
    List<OutputBlock> mixed = assign(output, routeOfOutput, selection, result, checkpoint);
    if (!mixed.isEmpty()) {
      PackedRowStore.Writer writer = rerouted.new Writer(checkpoint);
      RowUnpacker unpacker = new RowUnpacker(types);
      VectorArena arena = VectorArena.reusing();
      for (OutputBlock block : mixed) {
        checkpoint.check();
        writer.append(block.read(unpacker, arena));
        arena.recycle();
      }
      writer.finish();
      if (!assign(rerouted, route, ColumnSelection.all(types), result, checkpoint).isEmpty()) {
        throw new IllegalStateException("rows that were routed again still have no partition");
      }
    }
    return result;
  }

  /** Adds the blocks that have one partition to the result, and returns the others. */
  private static List<OutputBlock> assign(
      PackedRowStore store,
      Optional<ShuffleReadSpec.Route> route,
      ColumnSelection selection,
      PartitionedTaskOutput result,
      TaskCheckpoint checkpoint) {
    List<OutputBlock> mixed = new ArrayList<>();
    for (OutputRun run : store.runs()) {
      List<RowBuckets.Span> spans = run.spansFor(route);
      List<List<OutputBlock>> blocks = run.blocks(spans, selection, checkpoint);
      for (int i = 0; i < spans.size(); i++) {
        List<OutputBlock> own = blocks.get(i);
        spans.get(i).partition().ifPresentOrElse(p -> result.add(p, own), () -> mixed.addAll(own));
      }
    }
    return mixed;
  }
}
