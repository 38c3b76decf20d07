package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Aggregate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A hash aggregation that handles any number of groups. Rows go straight into a table until that
 * outgrows its memory, or outgrows the cache while most rows still open new groups. Then its states
 * and all later rows go to a {@link TableOverflow}. At the end each of its buckets is aggregated in
 * the same way, with a table that fits the cache, and is split again if that is not so.
 *
 * <p>Buckets hold every row, whereas a table holds only the groups. So where keys turn out to
 * repeat often, each bucket is aggregated from time to time, and only its states are kept.
 */
final class SpillingHashAggregation implements CloseableResource {
  /** The most groups that are found faster in one table than by first putting rows into buckets. */
  static final int CACHED_GROUPS = 1 << 15;

  /** A bucket's table will not grow much further, so it is split only if it is this much larger. */
  private static final int BUCKET_TOLERANCE = 4;

  /** With this many rows for each key, the rows in buckets are replaced by their states. */
  private static final int MANY_ROWS_PER_KEY = 4;

  private final TaskContext context;
  private final Aggregate aggregate;
  private final List<Column> columns;
  private final int[] keysOfRows;
  private final int[] keysOfStates;
  private final MemoryReservation memory;
  private final Deque<TableOverflow> waiting = new ArrayDeque<>();
  private InMemoryAggregationTable groups;
  private VectorArena arena = VectorArena.HEAP;
  private @Nullable TableOverflow overflow;
  private boolean bypassesTable;
  private boolean takesBuckets;
  private long rowsInTable;
  private long rowsInBuckets;
  private long rowsAtReview;

  private int returned;

  SpillingHashAggregation(TaskContext context, Aggregate aggregate, List<Column> columns) {
    this.context = context;
    this.aggregate = aggregate;
    this.columns = columns;
    this.keysOfRows = ColumnPositions.positions(aggregate.distinguishingKeys(), columns);
    this.keysOfStates = ColumnPositions.positions(aggregate.distinguishingKeys(), aggregate.keys());
    this.memory = context.reserve();
    this.groups = new InMemoryAggregationTable(aggregate, columns);
    if (aggregate.keys().isEmpty()) {
      groups.openOnlyGroup();
    }
  }

  /** See {@link BatchOperator#allowReuse}. */
  void allowReuse() {
    arena = VectorArena.reusing();
  }

  /** Says that the rows will come one bucket of their keys at a time. */
  void expectBuckets() {
    takesBuckets = true;
  }

  /** Adds rows, which may be lent. */
  void add(Batch batch) {
    if (!bypassesTable) {
      makeRoom(batch.rows());
    }
    if (bypassesTable) {
      addToBuckets(batch, Objects.requireNonNull(overflow));
      return;
    }
    int before = groups.size();
    addInOrder(batch);
    boolean mostlyNew = groups.size() - before > batch.rows() / 2;
    int mostGroups = CACHED_GROUPS * (takesBuckets || !waiting.isEmpty() ? BUCKET_TOLERANCE : 1);
    if (groups.size() > mostGroups
        && mostlyNew
        && !tableReduces()
        && waiting.size() < TableOverflow.MAX_DEPTH) {
      emptyTable();
    }
  }

  /** Adds rows without spilling, so that groups are returned in the order of their first rows. */
  void addInOrder(Batch batch) {
    groups.add(batch);
    rowsInTable += batch.rows();
  }

  /**
   * Returns the next batch of results. After it has returned null, the aggregation is empty and
   * accepts rows again.
   */
  @Nullable Batch next() {
    arena.recycle();
    while (true) {
      if (overflow != null) {
        copyTableTo(overflow);
        clear();
        waiting.addFirst(overflow);
        overflow = null;
        bypassesTable = false;
      }
      if (returned < groups.size()) {
        int from = returned;
        returned = groups.endOfBatch(from);
        return groups.results(from, returned, arena);
      }
      recycle();

      TableOverflow buckets = waiting.peekFirst();

      if (buckets == null) {
        return null;
      }
      if (!buckets.passNext(this::merge, this::add)) {
        waiting.removeFirst().close();
      }
    }
  }

  private void merge(Batch states) {
    if (!bypassesTable) {
      makeRoom(states.rows());
    }
    if (bypassesTable) {
      Objects.requireNonNull(overflow).addEntries(states, states.project(keysOfStates));
    } else {
      groups.merge(states);
      rowsInTable += states.rows();
    }
  }

  /** Whenever the rows have doubled, this checks how often their keys repeat. */
  private void addToBuckets(Batch batch, TableOverflow buckets) {
    buckets.addRows(batch, batch.project(keysOfRows));
    rowsInBuckets += batch.rows();
    if (rowsInBuckets < rowsAtReview) {
      return;
    }
    rowsAtReview = 2 * rowsInBuckets;
    long keys = buckets.estimateKeys(aggregate.distinguishingKeys());
    if (rowsInBuckets > MANY_ROWS_PER_KEY * keys) {
      reduce(buckets);
    }
  }

  /** Aggregates each bucket, and goes on with new buckets that have only the states. */
  private void reduce(TableOverflow full) {
    TableOverflow reduced = new TableOverflow(context, stateColumns(), columns, waiting.size());
    long reviewedRows = rowsInBuckets;
    overflow = reduced;
    rowsAtReview = Long.MAX_VALUE;
    try (full) {
      for (bypassesTable = false; full.passNext(this::merge, this::add); bypassesTable = false) {
        copyTableTo(reduced);
        recycle();
      }
    }
    bypassesTable = true;
    rowsInBuckets = 0;
    rowsAtReview = Math.max(reviewedRows, MANY_ROWS_PER_KEY * reduced.added());
  }

  private boolean tableReduces() {
    return rowsInTable >= 2L * groups.size();
  }

  private void makeRoom(int rows) {
    if (!TableOverflow.reserve(memory, groups.size(), groups.bytesWith(rows), waiting.size())) {
      emptyTable();
    }
  }

  private void emptyTable() {
    if (overflow == null) {
      overflow = new TableOverflow(context, stateColumns(), columns, waiting.size());
      rowsInBuckets = 0;
      rowsAtReview = 2L * MANY_ROWS_PER_KEY * CACHED_GROUPS;
    }

    bypassesTable = !tableReduces();
    copyTableTo(overflow);
    clear();
  }

  private void copyTableTo(TableOverflow buckets) {
    for (int from = 0; from < groups.size(); from = groups.endOfBatch(from)) {
      int to = groups.endOfBatch(from);
      Batch states = groups.keys(from, to).beside(groups.states(from, to));
      buckets.addEntries(states, states.project(keysOfStates));
    }
  }

  private List<Column> stateColumns() {
    Stream<Column> states =
        aggregate.calls().stream()
            .map(call -> new Column(call.output().id(), "state", call.stateType()));
    return Stream.concat(aggregate.keys().stream(), states).toList();
  }

  /**
   * Empties the table for the next bucket, which will have about as many groups. A table that is
   * small or was well filled keeps its arrays and its reservation, since clearing is cheaper than
   * allocating.
   */
  private void recycle() {
    if (groups.size() == 0) {
      return;
    }
    long bytes = groups.bytesWith(0);
    if (TableOverflow.isWorthClearing(groups.size(), bytes) && memory.tryResize(bytes)) {
      groups.clear();
      returned = 0;
      rowsInTable = 0;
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
    rowsInTable = 0;
    memory.close();
  }

  @Override
  public void close() {
    clear();
    List<CloseableResource> all = new ArrayList<>(waiting);
    if (overflow != null) {
      all.add(overflow);
    }
    waiting.clear();
    overflow = null;
    CloseableResource.closeAll(all);
  }
}
