package io.stowage.worker.output;

import io.stowage.columns.row.RowUnpacker;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.BatchSplitter;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.TaskCheckpoint;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.stage.PlannedExchange;
import io.stowage.model.type.DataType;
import io.stowage.protocol.link.ShuffleReadSpec;
import java.io.Writer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The materialized output of one task. If an exchange is planned for it and it claims no order, its
 * rows are packed into that exchange's buckets. Otherwise they keep the order in which they were
 * produced. Only its task appends; once that has finished it, any thread may read.
 */
public final class TaskOutputBuffer implements CloseableResource {
  /**
   * A result is sent to a client in pages, which are consecutive blocks of about this size in all.
   */
  private static final long PAGE_BYTES = 1 << 18;

  /** Listing the blocks of fewer bytes takes less time than handing that to another thread. */
  private static final long LISTED_AT_ONCE_BYTES = 4 << 20;

  private final List<DataType> types;
  private final TaskOutputMemoryBudget space;
  private final PackedRowStore rows;

  /** The estimated rows of the whole stage, if its reader groups them. */
  private final OptionalLong groupedRows;

  /** Its rows, and those of them that were routed again for a reader. */
  private final List<PackedRowStore> stores = new ArrayList<>();

  private final Map<ShuffleReadSpec, CompletableFuture<PartitionedTaskOutput>> partitionings =
      new HashMap<>();
  private PackedRowStore.@Nullable Writer writer;
  private volatile @Nullable List<OutputBlock> blocks;
  private @Nullable List<List<OutputBlock>> resultPages;
  private boolean retired;
  private volatile boolean closed;

  /** An output that keeps the order of its rows. */
  public TaskOutputBuffer(
      List<DataType> types, TaskOutputMemoryBudget space, TaskCheckpoint checkpoint) {
    this(types, Optional.empty(), OptionalLong.empty(), space, checkpoint);
  }

  private TaskOutputBuffer(
      List<DataType> types,
      Optional<RowBuckets> buckets,
      OptionalLong groupedRows,
      TaskOutputMemoryBudget space,
      TaskCheckpoint checkpoint) {
    this.types = List.copyOf(types);
    this.space = space;
    this.groupedRows = groupedRows;
    this.rows = new PackedRowStore(this.types, buckets, space);
    this.writer = rows.new Writer(checkpoint);
    stores.add(rows);
  }

  /**
   * An output for an exchange of about so many rows from all senders. Fine buckets save its
   * reader's time but cost bytes, so a full link gets none.
   */
  public static TaskOutputBuffer forExchange(
      List<Column> columns,
      PlannedExchange exchange,
      long rows,
      TaskOutputMemoryBudget space,
      TaskCheckpoint checkpoint) {
    ExchangeKind.Repartition movement = exchange.movement();
    ShuffleReadSpec.Route route =
        RowBuckets.byPosition(
            new ShuffleReadSpec.Route(movement.scheme(), movement.keys(), OptionalInt.empty()),
            columns);
    OptionalLong groupedRows = exchange.grouped() ? OptionalLong.of(rows) : OptionalLong.empty();
    return new TaskOutputBuffer(
        ColumnPositions.types(columns),
        Optional.of(RowBuckets.of(route, rows, exchange.grouped() && !space.savesBytes())),
        groupedRows,
        space,
        checkpoint);
  }

  public List<DataType> types() {
    return types;
  }

  /** Copies the rows, so the batch may be lent. */
  public void append(Batch batch) {
    BatchSplitter.of(batch).forEachRemaining(Objects.requireNonNull(writer)::append);
  }

  /** Ends the output. */
  public void finish() {
    Objects.requireNonNull(writer).finish();
    writer = null;
  }

  /** Reads some columns of the output on its own worker. */
  public BatchOperator scan(MaterializedScan scan) {
    return new TaskOutputScanOperator(blocks(), ColumnSelection.of(types, scan), scan.columns());
  }

  private List<OutputBlock> blocks() {
    requireOpen();
    List<OutputBlock> all = blocks;
    if (all == null) {
      all =
          rows.runs().stream()
              .flatMap(
                  run ->
                      run
                          .blocks(
                              List.of(RowBuckets.Span.WHOLE), ColumnSelection.all(types), () -> {})
                          .getFirst()
                          .stream())
              .toList();
      blocks = all;
    }
    return all;
  }

  public int pages() {
    return resultPages().size();
  }

  public List<Batch> page(int number) {
    RowUnpacker unpacker = new RowUnpacker(types);
    return resultPages().get(number).stream()
        .map(block -> block.read(unpacker, VectorArena.HEAP))
        .toList();
  }

  private synchronized List<List<OutputBlock>> resultPages() {
    if (resultPages == null) {
      List<List<OutputBlock>> pages = new ArrayList<>();
      long room = 0;
      for (OutputBlock block : blocks()) {
        if (room <= 0) {
          pages.add(new ArrayList<>());
          room = PAGE_BYTES;
        }
        pages.getLast().add(block);
        // A NULL weighs nothing, but a client is still sent its length.
        room -= block.measure().bytes() + block.measure().rows() * Integer.BYTES * types.size();
      }
      resultPages = pages;
    }
    return resultPages;
  }

  /**
   * Returns the output split into shuffle partitions. The first request for a given partitioning
   * computes it, on {@code executor} unless that is trivial, and later ones share the result.
   */
  public synchronized CompletableFuture<PartitionedTaskOutput> partitioned(
      ShuffleReadSpec readSpec, PartitioningExecutor executor) {
    CompletableFuture<PartitionedTaskOutput> known = partitionings.get(readSpec);
    if (known == null || known.isCompletedExceptionally()) {
      requireOpen();
      TaskOutputPartitioner partitioner = new TaskOutputPartitioner(types, readSpec);
      known =
          !retired && rows.residentBytes() <= LISTED_AT_ONCE_BYTES && partitioner.onlyLists(rows)
              ? CompletableFuture.completedFuture(partition(partitioner, () -> {}))
              : executor.run(checkpoint -> partition(partitioner, checkpoint));
      partitionings.put(readSpec, known);
    }
    return known;
  }

  private PartitionedTaskOutput partition(
      TaskOutputPartitioner partitioner, TaskCheckpoint checkpoint) {
    PackedRowStore rerouted = partitioner.newStore(space, groupedRows);
    try {
      PartitionedTaskOutput result =
          partitioner.partition(rows, rerouted, groupedRows.isPresent(), checkpoint);
      own(rerouted);
      return result;
    } catch (RuntimeException | Error e) {
      rerouted.close();
      throw e;
    }
  }

  private synchronized void own(PackedRowStore store) {
    requireOpen();
    stores.add(store);
    if (retired) {
      store.leaveBudget();
    }
  }

  /**
   * From now on {@link RetiredOutputs} accounts for its memory and its files. Returns false if it
   * does already.
   */
  synchronized boolean retire() {
    boolean first = !retired;
    retired = true;
    stores.forEach(PackedRowStore::leaveBudget);
    return first;
  }

  synchronized List<PackedRowStore> stores() {
    return List.copyOf(stores);
  }

  boolean isClosed() {
    return closed;
  }

  private void requireOpen() {
    if (closed) {
      throw BlockFile.released();
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    partitionings.clear();
    CloseableResource.closeAll(stores);
  }
}
