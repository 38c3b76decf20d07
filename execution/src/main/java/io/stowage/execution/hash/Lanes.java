package io.stowage.execution.hash;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/**
 * Turns keys of any types into lanes: arrays of longs, a few for each key, that are equal in two
 * rows exactly when the keys are. NULL equals NULL.
 */
final class Lanes {
  /** Stands for a lane of zeros, however long. */
  static final long[] ZERO = new long[0];

  private final List<KeyColumn> columns;

  private Lanes(List<KeyColumn> columns) {
    this.columns = columns;
  }

  static Lanes of(List<DataType> types) {
    return new Lanes(types.stream().map(KeyColumn::of).toList());
  }

  static boolean isZero(long[] lane) {
    return lane.length == 0;
  }

  /** A lane with its zeros written out. */
  static long[] values(long[] lane, int rows) {
    return isZero(lane) ? new long[rows] : lane;
  }

  /** A view for one thread that encodes as this does, and learns nothing from what it is shown. */
  Lanes reader() {
    return new Lanes(columns.stream().map(KeyColumn::reader).toList());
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
    for (KeyColumn column : columns) {
      vectors.add(column.decode(remaining, rows));
    }
    return Batch.of(rows, vectors);
  }

  /** See {@link KeyColumn#clear}. */
  void clear() {
    columns.forEach(KeyColumn::clear);
  }

  long bytes() {
    long bytes = 0;
    for (KeyColumn column : columns) {
      bytes += column.bytes();
    }
    return bytes;
  }

  /** See {@link KeyColumn#growthBytes}. */
  long growthBytes() {
    long bytes = 0;
    for (KeyColumn column : columns) {
      bytes += column.growthBytes();
    }
    return bytes;
  }
}
