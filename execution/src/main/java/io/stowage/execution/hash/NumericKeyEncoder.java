package io.stowage.execution.hash;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.layout.KeyHash;
import java.util.Iterator;
import java.util.List;

/** Encodes a key of up to 64 bits as one lane. A whole number is its own lane. */
record NumericKeyEncoder(boolean real) implements KeyColumnEncoder {
  @Override
  public void encode(Vector keys, List<LongVector> lanes, VectorArena arena) {
    if (!real) {
      lanes.add((LongVector) keys);
      return;
    }
    int rows = keys.size();
    double[] values = ((DoubleVector) keys).values();
    long[] words = arena.longs(rows);
    for (int row = 0; row < rows; row++) {
      words[row] = KeyHash.word(values[row]);
    }
    lanes.add(new LongVector(words, keys.nulls(), rows, arena));
  }

  @Override
  public Vector decode(Iterator<LongVector> lanes, VectorArena arena) {
    LongVector lane = lanes.next();
    if (!real) {
      return lane;
    }
    double[] values = arena.doubles(lane.size());
    for (int row = 0; row < lane.size(); row++) {
      values[row] = Double.longBitsToDouble(lane.get(row));
    }
    return new DoubleVector(values, lane.nulls(), lane.size(), arena);
  }

  @Override
  public long bytes() {
    return 0;
  }
}
