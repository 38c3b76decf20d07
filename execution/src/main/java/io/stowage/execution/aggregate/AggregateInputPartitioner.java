package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.hash.GroupIdHashTable;
import io.stowage.execution.hash.HashPartitionedSpill;
import io.stowage.execution.hash.RowHashPartitioner;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.spill.SpillFile;
import io.stowage.model.expr.Column;
import io.stowage.model.type.DataType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Partitions the input of a hash aggregation whose keys rarely repeat. It buffers the rows in 32
 * hash buckets and then feeds the hash table one bucket at a time, so that the table stays in the
 * processor's cache and does not have to keep growing.
 *
 * <p>Rows go straight to the table if there are few of them, or if their keys repeat often. If the
 * buckets outgrow memory, their rows are spilled unaggregated, because aggregating them would not
 * make them smaller.
 */
final class AggregateInputPartitioner implements CloseableResource {
  /** With fewer input rows than this, the hash table is small enough without partitioning. */
  static final int FEWEST_ROWS = 1 << 15;

  private static final int SAMPLED_ROWS = 1 << 13;

  /**
   * Partitioning starts if this share of the sampled rows have distinct keys, which indicates about
   * 15,000 keys or more in the whole input.
   */
  private static final double DISTINCT_SHARE = 0.75;

  /**
   * With more rows per key than this, copying the rows into buckets costs more than the cache
   * misses that it saves.
   */
  private static final int MOST_ROWS_PER_KEY = 3;

  /** Differs from every salt that the aggregation uses when it spills. */
  private static final int SALT = -1;

  private final TaskContext context;
  private final List<Column> columns;
  private final int[] keyPositions;
  private final List<DataType> keyTypes;

  private final Consumer<Batch> table;
  private final MemoryReservation memory;

  /** The first rows, which are buffered until there are enough to decide whether to partition. */
  private final List<Batch> first = new ArrayList<>();

  private final List<List<Batch>> buckets = new ArrayList<>();
  private @Nullable RowHashPartitioner partitioner;
  private @Nullable HashPartitionedSpill overflow;
  private final Deque<SpillFile> files = new ArrayDeque<>();
  private boolean passing;
  private long rows;

  /** The decision to partition is reviewed when the first bucket has this many blocks. */
  private int blocksAtReview = 1;

  AggregateInputPartitioner(
      TaskContext context, List<Column> keys, List<Column> columns, Consumer<Batch> table) {
    this.keyTypes = ColumnPositions.types(keys);
    this.keyPositions = ColumnPositions.positions(keys, columns);
    this.context = context;
    this.columns = columns;
    this.table = table;
    this.memory = context.reserve();
    this.passing = keys.isEmpty();
  }

  void add(Batch batch) {
    if (!passing && overflow == null && !memory.tryGrow(RowHashPartitioner.bytesOf(batch))) {
      if (partitioner == null) {
        passAll();
      } else {
        spill();
      }
    }
    if (passing) {
      table.accept(batch);
    } else if (overflow != null) {
      overflow.add(batch);
    } else if (partitioner != null) {
      partitioner.add(batch);
      review();
    } else {
      first.add(batch.compact());
      rows += batch.rows();
      if (rows >= FEWEST_ROWS) {
        decide();
      }
    }
  }

  /** Ends the input. Rows that have gone to the table by then share no key with any bucket. */
  void finish() {
    first.forEach(table);
    first.clear();
    if (partitioner == null) {
      memory.close();
    } else {
      partitioner.flush();
      partitioner = null;
    }
    if (overflow != null) {
      files.addAll(overflow.finish());
      overflow = null;
    }
  }

  /** Feeds the next bucket to the table. Returns false if none is left. */
  boolean passNext() {
    if (!files.isEmpty()) {
      try (BatchOperator rows = files.removeFirst().drain()) {
        for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
          table.accept(batch);
        }
      }
      return true;
    }
    if (buckets.isEmpty()) {
      return false;
    }
    context.checkCancelled();
    takeLast().forEach(table);
    return true;
  }

  private List<Batch> takeLast() {
    memory.resize(memory.bytes() - memory.bytes() / buckets.size());
    return buckets.removeLast();
  }

  private void passAll() {
    emptyInto(table);
    passing = true;
  }

  private void spill() {
    HashPartitionedSpill partitions =
        new HashPartitionedSpill(context, columns, keyPositions, SALT);
    emptyInto(partitions::add);
    overflow = partitions;
  }

  private void emptyInto(Consumer<Batch> receiver) {
    finish();
    while (!buckets.isEmpty()) {
      takeLast().forEach(receiver);
    }
    memory.close();
  }

  private void decide() {
    int sampled = 0;
    for (long seen = 0; seen < SAMPLED_ROWS; sampled++) {
      seen += first.get(sampled).rows();
    }
    if (distinctShare(first.subList(0, sampled)) < DISTINCT_SHARE) {
      passAll();
      return;
    }
    Stream.<List<Batch>>generate(ArrayList::new)
        .limit(RowHashPartitioner.PARTS)
        .forEach(buckets::add);
    partitioner =
        new RowHashPartitioner(
            ColumnPositions.types(columns),
            keyPositions,
            SALT,
            RowHashPartitioner.blockBytes(context.pool()),
            (block, part) -> buckets.get(part).add(block));
    first.forEach(partitioner::add);
    first.clear();
  }

  /**
   * Stops partitioning if keys turn out to repeat often. A bucket has all the rows of its keys, so
   * any one bucket is a fair sample.
   */
  private void review() {
    List<Batch> bucket = buckets.getFirst();
    if (bucket.size() >= blocksAtReview) {
      blocksAtReview = 2 * bucket.size();
      if (distinctShare(bucket) * MOST_ROWS_PER_KEY < 1) {
        passAll();
      }
    }
  }

  private double distinctShare(List<Batch> batches) {
    GroupIdHashTable sample = new GroupIdHashTable(keyTypes);
    long count = 0;
    for (Batch batch : batches) {
      sample.insert(batch.project(keyPositions));
      count += batch.rows();
    }
    return (double) sample.size() / count;
  }

  @Override
  public void close() {
    first.clear();
    buckets.clear();
    partitioner = null;
    memory.close();
    if (overflow != null) {
      overflow.close();
    }
    CloseableResource.closeAll(files);
  }
}
