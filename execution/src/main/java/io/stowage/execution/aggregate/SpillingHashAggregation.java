package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.hash.GroupIdHashTable;
import io.stowage.execution.hash.HashPartitionedSpill;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.spill.SpillFile;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Aggregate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A hash aggregation that handles any number of groups. When the memory pool refuses to let the
 * table grow, the states of all groups so far are hash-partitioned into spill files and the table
 * starts again, empty. At the end each file is aggregated in the same way, and is split again if it
 * does not fit.
 */
final class SpillingHashAggregation implements CloseableResource {
  /**
   * A table with fewer groups than this, and under {@link #SMALL_BYTES}, stays in memory even if
   * the pool refuses: spilling it would free almost nothing.
   */
  private static final int MIN_GROUPS_TO_SPILL = 256;

  private static final int SMALL_BYTES = 4 * Batch.TARGET_BYTES;

  /**
   * Eight levels make 32^8 files, which separates all keys except those whose 64-bit hashes are
   * equal.
   */
  private static final int MAX_SPILL_DEPTH = 8;

  private static final long ALWAYS_KEPT_BYTES = 1 << 20;
  private static final long KEPT_BYTES_PER_GROUP = 256;

  private record SpilledStates(SpillFile states, int depth) {}

  private final TaskContext context;
  private final Aggregate aggregate;
  private final List<Column> columns;
  private final MemoryReservation memory;
  private final Deque<SpilledStates> waiting = new ArrayDeque<>();
  private InMemoryAggregationTable groups;
  private @Nullable HashPartitionedSpill overflow;
  private int returned;

  SpillingHashAggregation(TaskContext context, Aggregate aggregate, List<Column> columns) {
    this.context = context;
    this.aggregate = aggregate;
    this.columns = columns;
    this.memory = context.reserve();
    this.groups = new InMemoryAggregationTable(aggregate, columns);
    if (aggregate.keys().isEmpty()) {
      groups.openOnlyGroup();
    }
  }

  void add(Batch batch) {
    makeRoom(batch.rows(), 0);
    groups.add(batch);
  }

  /** Adds rows without spilling, so that groups are returned in the order of their first rows. */
  void addInOrder(Batch batch) {
    groups.add(batch);
  }

  boolean hasSpilled() {
    return overflow != null;
  }

  /**
   * Returns the next batch of results. After it has returned null, the aggregation is empty and
   * accepts rows again.
   */
  @Nullable Batch next() {
    while (true) {
      queueOverflow(0);
      if (returned < groups.size()) {
        int from = returned;
        returned = groups.endOfBatch(from);
        return groups.results(from, returned);
      }
      recycle();
      SpilledStates spilled = waiting.pollFirst();
      if (spilled == null) {
        return null;
      }
      load(spilled);
    }
  }

  private void load(SpilledStates spilled) {
    try (BatchOperator states = spilled.states().drain()) {
      for (Batch batch = states.next(); batch != null; batch = states.next()) {
        makeRoom(batch.rows(), spilled.depth());
        groups.merge(batch);
      }
    }
    queueOverflow(spilled.depth());
  }

  private void makeRoom(int rows, int depth) {
    long needed = groups.bytesWith(rows);
    if (needed <= GroupIdHashTable.LARGEST_BYTES && memory.tryResize(needed)) {
      return;
    }
    boolean small = groups.size() < MIN_GROUPS_TO_SPILL && needed < SMALL_BYTES;
    if (small || groups.size() < 2 || depth == MAX_SPILL_DEPTH) {
      memory.resize(needed);
      return;
    }
    if (overflow == null) {
      overflow =
          new HashPartitionedSpill(context, spilledColumns(), aggregate.keys().size(), depth);
    }
    spillTo(overflow);
  }

  private void queueOverflow(int depth) {
    HashPartitionedSpill partitions = overflow;
    if (partitions != null) {
      spillTo(partitions);
      partitions.finish().stream()
          .filter(file -> file.rows() > 0)
          .forEach(file -> waiting.addFirst(new SpilledStates(file, depth + 1)));
      overflow = null;
    }
  }

  private void spillTo(HashPartitionedSpill partitions) {
    for (int from = 0; from < groups.size(); from = groups.endOfBatch(from)) {
      int to = groups.endOfBatch(from);
      partitions.add(groups.keys(from, to).beside(groups.states(from, to)));
    }
    clear();
  }

  private List<Column> spilledColumns() {
    Stream<Column> states =
        aggregate.calls().stream()
            .map(call -> new Column(call.output().id(), "state", call.stateType()));
    return Stream.concat(aggregate.keys().stream(), states).toList();
  }

  /**
   * Empties the table for the next partition or spill file, which will have about as many groups. A
   * table that is small or was well filled keeps its arrays and its reservation, since clearing is
   * cheaper than allocating.
   */
  private void recycle() {
    if (groups.size() == 0) {
      return;
    }
    long bytes = groups.bytesWith(0);
    if (bytes <= ALWAYS_KEPT_BYTES + KEPT_BYTES_PER_GROUP * groups.size()
        && memory.tryResize(bytes)) {
      groups.clear();
      returned = 0;
    } else {
      clear();
    }
  }

  /** Drops the table, and gives back its memory. */
  void clear() {
    if (groups.size() > 0 || memory.bytes() > 0) {
      groups = new InMemoryAggregationTable(aggregate, columns);
    }
    returned = 0;
    memory.close();
  }

  @Override
  public void close() {
    clear();
    List<CloseableResource> files =
        new ArrayList<>(waiting.stream().map(SpilledStates::states).toList());
    if (overflow != null) {
      files.add(overflow);
    }
    waiting.clear();
    overflow = null;
    CloseableResource.closeAll(files);
  }
}
