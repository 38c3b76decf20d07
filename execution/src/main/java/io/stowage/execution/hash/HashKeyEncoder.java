package io.stowage.execution.hash;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Encodes keys of any types as lanes, which are vectors of whole numbers. Each key column has a few
 * lanes, and two rows agree in all lanes exactly when their keys are equal. NULL equals NULL.
 */
final class HashKeyEncoder {
  private final List<KeyColumnEncoder> columns;

  private HashKeyEncoder(List<KeyColumnEncoder> columns) {
    this.columns = columns;
  }

  static HashKeyEncoder of(List<DataType> types) {
    return new HashKeyEncoder(types.stream().map(KeyColumnEncoder::of).toList());
  }

  /**
   * Returns an encoder for one thread that encodes known keys as this one does, but does not
   * remember new strings.
   */
  HashKeyEncoder reader() {
    return new HashKeyEncoder(columns.stream().map(KeyColumnEncoder::reader).toList());
  }

  List<LongVector> encode(Batch keys, VectorArena arena) {
    List<LongVector> lanes = new ArrayList<>();
    for (int c = 0; c < columns.size(); c++) {
      columns.get(c).encode(keys.column(c), lanes, arena);
    }
    return lanes;
  }

  Batch decode(List<LongVector> lanes, int rows, VectorArena arena) {
    Iterator<LongVector> remaining = lanes.iterator();
    List<Vector> vectors = new ArrayList<>();
    for (KeyColumnEncoder column : columns) {
      vectors.add(column.decode(remaining, arena));
    }
    return Batch.of(rows, vectors);
  }

  /** See {@link KeyColumnEncoder#clear}. */
  void clear() {
    columns.forEach(KeyColumnEncoder::clear);
  }

  /** See {@link KeyColumnEncoder#widestDecoded}. */
  long widestDecoded() {
    return columns.stream().mapToLong(KeyColumnEncoder::widestDecoded).sum();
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
