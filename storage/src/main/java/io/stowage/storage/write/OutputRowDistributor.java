package io.stowage.storage.write;

import io.stowage.columns.route.PartitionRouter;
import io.stowage.columns.route.RowsByPartition;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.stage.WriteDestination;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Distributes the rows that a task writes among its destinations. */
sealed interface OutputRowDistributor {
  /**
   * The consumer must verify that the rows of each batch that it gets have the {@code
   * verifiedOrder}.
   */
  static OutputRowDistributor of(
      TablePartitioning partitioning,
      List<SortField> verifiedOrder,
      List<WriteDestination> destinations) {
    return switch (partitioning) {
      case TablePartitioning.Partitioned partitioned ->
          new ByPartitionKey(partitioned, verifiedOrder, destinations);
      case TablePartitioning.Unpartitioned _, TablePartitioning.Replicated _ ->
          new ToSmallestPartition(destinations.size());
    };
  }

  /**
   * Passes each destination's rows, in their order, to a consumer, together with the destination's
   * position.
   */
  void distribute(Batch batch, ObjIntConsumer<Batch> destination);

  /**
   * Routes rows by their keys. It does so even if there is only one destination, to verify the
   * plan's claim about them.
   */
  final class ByPartitionKey implements OutputRowDistributor {
    private static final int NOWHERE = -1;

    private final int[] keys;
    private final PartitionRouter router;
    private final int[] destinationOf;
    private final VectorArena scratch = VectorArena.reusing();

    /**
     * Whether the rows between two of one partition are in it too, or fail the check of their
     * order.
     */
    private final boolean ordered;

    ByPartitionKey(
        TablePartitioning.Partitioned spread,
        List<SortField> verifiedOrder,
        List<WriteDestination> destinations) {
      Stream<RoutingPoint> ends =
          destinations.stream()
              .map(WriteDestination::interval)
              .flatMap(interval -> Stream.concat(interval.from().stream(), interval.to().stream()));
      Scheme cuts = Scheme.through(spread.scheme().routing(), ends);
      keys = spread.keys().stream().mapToInt(Integer::intValue).toArray();
      router = PartitionRouter.of(cuts);
      ordered =
          cuts.routing() instanceof Routing.Range range
              && keys.length <= verifiedOrder.size()
              && IntStream.range(0, keys.length)
                  .allMatch(
                      k ->
                          verifiedOrder
                              .get(k)
                              .equals(new SortField(keys[k], range.directions().get(k))));
      destinationOf = new int[cuts.partitions()];
      Arrays.fill(destinationOf, NOWHERE);
      for (int d = 0; d < destinations.size(); d++) {
        int[] covered = cuts.partitionsOf(destinations.get(d).interval()).toArray();
        if (covered.length != 1 || destinationOf[covered[0]] != NOWHERE) {
          throw new IllegalArgumentException("destinations overlap or are empty: " + destinations);
        }
        destinationOf[covered[0]] = d;
      }
    }

    @Override
    public void distribute(Batch batch, ObjIntConsumer<Batch> destination) {
      if (ordered) {
        int[] ends =
            router.partitions(batch.project(keys).select(new int[] {0, batch.rows() - 1}, 2));
        if (ends[0] == ends[1]) {
          destination.accept(batch, destinationOf(ends[0]));
          return;
        }
      }
      int rows = batch.rows();
      scratch.recycle();
      int[] cuts = router.partitions(batch.project(keys), scratch);
      if (Arrays.equals(cuts, 0, rows - 1, cuts, 1, rows)) {
        destination.accept(batch, destinationOf(cuts[0]));
        return;
      }
      RowsByPartition byPartition =
          RowsByPartition.of(Arrays.copyOf(cuts, rows), destinationOf.length);
      for (int cut = 0; cut < destinationOf.length; cut++) {
        if (byPartition.count(cut) > 0) {
          destination.accept(byPartition.select(batch, cut), destinationOf(cut));
        }
      }
    }

    private int destinationOf(int cut) {
      if (destinationOf[cut] == NOWHERE) {
        throw new StowageException(
            SqlState.INTERNAL_ERROR,
            "a row to be written is routed outside its task's partitions; the plan is wrong, and nothing was published");
      }
      return destinationOf[cut];
    }
  }

  /**
   * Gives rows to the destination that has the fewest. The first batches are split, so that a small
   * table fills every partition. Later batches stay whole, once that hardly upsets the balance.
   */
  final class ToSmallestPartition implements OutputRowDistributor {
    /** In one step, a destination may grow by its size divided by this. */
    private static final int GROWTH_DIVISOR = 16;

    private final long[] rows;

    /** The destinations that have rows, which are the first ones. The emptiest is at the head. */
    private final Queue<Integer> started;

    ToSmallestPartition(int destinations) {
      rows = new long[destinations];
      started =
          new PriorityQueue<>(
              Comparator.<Integer>comparingLong(d -> rows[d]).thenComparingInt(d -> d));
    }

    @Override
    public void distribute(Batch batch, ObjIntConsumer<Batch> destination) {
      int evenShare = Math.max(1, batch.rows() / rows.length);
      int from = 0;
      while (from < batch.rows()) {
        int emptiest = started.size() < rows.length ? started.size() : started.remove();
        int count =
            Math.min(
                batch.rows() - from,
                Math.clamp(rows[emptiest] / GROWTH_DIVISOR, evenShare, batch.rows()));
        rows[emptiest] += count;
        started.add(emptiest);
        destination.accept(
            count == batch.rows() ? batch : batch.slice(from, from + count), emptiest);
        from += count;
      }
    }
  }
}
