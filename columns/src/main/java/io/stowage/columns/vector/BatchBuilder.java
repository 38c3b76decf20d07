package io.stowage.columns.vector;

import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.Arrays;
import java.util.List;

/** Collects rows of other batches into one. */
public final class BatchBuilder {
  private final List<DataType> types;
  private final int capacity;
  private final VectorBuilder[] columns;
  private int rows;

  /** A builder that starts each batch with room for {@code capacity} rows. */
  public BatchBuilder(List<DataType> types, int capacity) {
    this.types = List.copyOf(types);
    this.capacity = capacity;
    this.columns = new VectorBuilder[types.size()];
    Arrays.setAll(columns, c -> VectorBuilder.of(types.get(c), capacity));
  }

  public int rows() {
    return rows;
  }

  /** For tests and for small inputs only, because boxed values are slow. */
  public void append(List<Value> row) {
    for (int c = 0; c < columns.length; c++) {
      columns[c].append(row.get(c));
    }
    rows++;
  }

  public void appendRow(Batch source, int row) {
    for (int c = 0; c < columns.length; c++) {
      columns[c].appendRow(source.column(c), row);
    }
    rows++;
  }

  public void appendRange(Batch source, int from, int to) {
    for (int c = 0; c < columns.length; c++) {
      columns[c].appendRange(source.column(c), from, to);
    }
    rows += to - from;
  }

  /** Appends the source's rows {@code chosen[from]} to {@code chosen[to - 1]}. */
  public void appendRows(Batch source, int[] chosen, int from, int to) {
    for (int c = 0; c < columns.length; c++) {
      columns[c].appendRows(source.column(c), chosen, from, to);
    }
    rows += to - from;
  }

  /** The rows so far, without copying. Appending may go on, and does not change the result. */
  public Batch build() {
    return Batch.of(rows, Arrays.stream(columns).map(VectorBuilder::build).toList());
  }

  /** The rows so far. The builder starts again, empty. */
  public Batch take() {
    Batch batch = build();
    Arrays.setAll(columns, c -> VectorBuilder.of(types.get(c), capacity));
    rows = 0;
    return batch;
  }

  /**
   * Empties the builder and reuses its arrays. Batches that were built before must not be read any
   * more.
   */
  public void clear() {
    for (VectorBuilder column : columns) {
      column.clear();
    }
    rows = 0;
  }

  public long retainedBytes() {
    long bytes = 0;
    for (VectorBuilder column : columns) {
      bytes += column.retainedBytes();
    }
    return bytes;
  }
}
