package io.stowage.execution.join;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.execution.hash.GroupIdHashTable;
import io.stowage.execution.hash.JoinKeyIndex;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinSide;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Buffers a join's build rows for as long as there is enough memory to build a hash table of them.
 */
final class JoinBuildLoader implements BatchOperator {
  private final Join join;
  private final boolean needsUnmatchable;
  private final boolean keysOnly;
  private final BatchOperator input;
  private final MemoryReservation memory;
  private final long searchBytesPerRow;
  private final Deque<Batch> loaded = new ArrayDeque<>();

  private long heldBytes;

  /** The batch for which memory was refused. */
  private @Nullable Batch refused;

  /** Reads the batches of a {@link JoinInputProjection}. */
  JoinBuildLoader(Join join, JoinSide side, BatchOperator input, MemoryReservation memory) {
    this.join = join;
    this.needsUnmatchable = keepsUnmatchable(join, side);
    this.keysOnly =
        join.kind().isFilter() && side == JoinSide.RIGHT && join.residual().conjuncts().isEmpty();
    this.input = input;
    this.memory = memory;
    this.searchBytesPerRow = JoinSearchIndex.bytesPerRow(join, input.columns());
  }

  /** Whether the table gets the rows that can match nothing because a key is NULL. */
  static boolean keepsUnmatchable(Join join, JoinSide side) {
    return join.kind().keepsUnmatched(side);
  }

  /**
   * Releases the previous table's memory and loads at least one batch. Returns true if the whole
   * input has been loaded.
   */
  boolean load() {
    memory.close();
    heldBytes = 0;
    for (Batch batch = read(); batch != null; batch = read()) {
      Batch compact = batch.compact();
      long total = memory.bytes() + bytesToBuild(compact);
      if (loaded.isEmpty()) {
        memory.resize(total);
      } else if (total > GroupIdHashTable.LARGEST_BYTES || !memory.tryResize(total)) {
        refused = compact;
        return false;
      }
      loaded.add(compact);
      heldBytes += compact.retainedBytes();
    }
    input.close();
    return true;
  }

  /** The batches that have been loaded, and are in no table yet. */
  List<Batch> loaded() {
    return List.copyOf(loaded);
  }

  /** Makes a table of what has been loaded. */
  JoinHashTable table() {
    JoinHashTable table = new JoinHashTable(columns(), join.keys().size(), loaded(), keysOnly);
    loaded.clear();
    memory.resize(table.bytes() + searchBytesPerRow * table.rows().rows());
    return table;
  }

  @Override
  public List<Column> columns() {
    return input.columns();
  }

  /**
   * For a caller that spills instead of building a table: returns the loaded batches, and then the
   * rest of the input.
   */
  @Override
  public @Nullable Batch next() {
    if (!loaded.isEmpty()) {
      // No table will be made, so only the batches themselves need their memory.
      heldBytes -= loaded.getFirst().retainedBytes();
      memory.resize(heldBytes);
      return loaded.removeFirst();
    }
    memory.close();
    return read();
  }

  private @Nullable Batch read() {
    if (refused != null) {
      Batch batch = refused;
      refused = null;
      return batch;
    }
    for (Batch batch = input.next(); batch != null; batch = input.next()) {
      boolean[] unmatchable =
          needsUnmatchable ? null : JoinInputProjection.unmatchable(join, batch);
      if (unmatchable == null) {
        return batch;
      }
      int[] matchable = new int[batch.rows()];
      int count = UnpairedRowOutputMode.UNMATCHED.choose(unmatchable, 0, batch.rows(), matchable);
      if (count > 0) {
        return batch.select(matchable, count);
      }
    }
    return null;
  }

  /**
   * The memory needed for the batch itself, for its copy in the table (where text is expanded row
   * by row), and for its share of the index.
   */
  long bytesToBuild(Batch batch) {
    long bytes =
        batch.retainedBytes()
            + (Integer.BYTES + searchBytesPerRow) * batch.rows()
            + JoinKeyIndex.bytesFor(JoinInputProjection.keys(batch, join.keys().size()));
    for (Vector column : batch.columns()) {
      bytes +=
          column instanceof TextVector text
              ? text.totalLength() + (long) Integer.BYTES * text.size()
              : column.retainedBytes();
    }
    return bytes;
  }

  @Override
  public void close() {
    loaded.clear();
    refused = null;
    memory.close();
    input.close();
  }
}
