package io.stowage.execution.hash;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/**
 * Encodes keys of any types as lanes, which are arrays with one long per row. Each key column has a
 * few lanes, and two rows agree in all lanes exactly when their keys are equal. NULL equals NULL.
 */
final class HashKeyEncoder {
  /** Stands for a lane of zeros, however long. */
  static final long[] ZERO = new long[0];

  private final List<KeyColumnEncoder> columns;

  private HashKeyEncoder(List<KeyColumnEncoder> columns) {
    this.columns = columns;
  }

  static HashKeyEncoder of(List<DataType> types) {
    return new HashKeyEncoder(types.stream().map(KeyColumnEncoder::of).toList());
  }

  static boolean isZero(long[] lane) {
    return lane.length == 0;
  }

  /** A lane with its zeros written out. */
  static long[] values(long[] lane, int rows) {
    return isZero(lane) ? new long[rows] : lane;
  }

  /**
   * Returns an encoder for one thread that encodes known keys as this one does, but does not
   * remember new strings.
   */
  HashKeyEncoder reader() {
    return new HashKeyEncoder(columns.stream().map(KeyColumnEncoder::reader).toList());
  }

  long[][] encode(Batch keys) {
    List<long[]> lanes = new ArrayList<>();
    for (int c = 0; c < columns.size(); c++) {
      columns.get(c).encode(keys.column(c), lanes);
    }
    return lanes.toArray(long[][]::new);
  }

  Batch decode(long[][] lanes, int rows) {
    Iterator<long[]> remaining = Arrays.asList(lanes).iterator();
    List<Vector> vectors = new ArrayList<>();
    for (KeyColumnEncoder column : columns) {
      vectors.add(column.decode(remaining, rows));
    }
    return Batch.of(rows, vectors);
  }

  /** See {@link KeyColumnEncoder#clear}. */
  void clear() {
    columns.forEach(KeyColumnEncoder::clear);
  }

  long bytes() {
    long bytes = 0;
    for (KeyColumnEncoder column : columns) {
      bytes += column.bytes();
    }
    return bytes;
  }

  /** See {@link KeyColumnEncoder#growthBytes}. */
  long growthBytes() {
    long bytes = 0;
    for (KeyColumnEncoder column : columns) {
      bytes += column.growthBytes();
    }
    return bytes;
  }
}
