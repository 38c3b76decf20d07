package io.stowage.columns.route;

import io.stowage.columns.vector.Batch;
import java.util.Arrays;

/** A batch's rows grouped by partition. Within a partition they keep their order. */
public final class RowsByPartition {
  private final int[] rows;
  private final int[] starts;

  private RowsByPartition(int[] rows, int[] starts) {
    this.rows = rows;
    this.starts = starts;
  }

  /** Groups rows by the partitions that {@link PartitionRouter#partitions} assigned to them. */
  public static RowsByPartition of(int[] partitionOfRow, int partitions) {
    int[] starts = new int[partitions + 1];
    for (int partition : partitionOfRow) {
      starts[partition + 1]++;
    }
    for (int p = 0; p < partitions; p++) {
      starts[p + 1] += starts[p];
    }
    int[] next = starts.clone();
    int[] rows = new int[partitionOfRow.length];
    for (int row = 0; row < rows.length; row++) {
      rows[next[partitionOfRow[row]]++] = row;
    }
    return new RowsByPartition(rows, starts);
  }

  /** Every row, partition after partition: see {@link #start} and {@link #end}. */
  public int[] rows() {
    return rows;
  }

  public int start(int partition) {
    return starts[partition];
  }

  public int end(int partition) {
    return starts[partition + 1];
  }

  public int count(int partition) {
    return end(partition) - start(partition);
  }

  /** Returns one partition's rows of the batch that was routed, without copying them yet. */
  public Batch select(Batch batch, int partition) {
    int count = count(partition);
    return count == rows.length
        ? batch
        : batch.select(Arrays.copyOfRange(rows, start(partition), end(partition)), count);
  }
}
