package io.stowage.execution.hash;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import java.util.Iterator;
import java.util.List;

/** Encodes one key column as lanes of longs, and decodes it again: see {@link HashKeyEncoder}. */
sealed interface KeyColumnEncoder permits NumericKeyEncoder, ScaledKeyEncoder, TextKeyEncoder {
  static KeyColumnEncoder of(DataType type) {
    return switch (type.form()) {
      case LONG -> new NumericKeyEncoder(false);
      case NUMERIC -> new ScaledKeyEncoder();
      case DOUBLE -> new NumericKeyEncoder(true);
      case BYTES -> new TextKeyEncoder();
    };
  }

  /** Appends this key's lanes, always equally many. */
  void encode(Vector keys, List<LongVector> lanes, VectorArena arena);

  /** Consumes this key's lanes from the iterator, and turns them back into a vector. */
  Vector decode(Iterator<LongVector> lanes, VectorArena arena);

  /** See {@link HashKeyEncoder#reader}. */
  default KeyColumnEncoder reader() {
    return this;
  }

  /** About the most bytes that decoding makes for one row. */
  default int widestDecoded() {
    return Long.BYTES;
  }

  /** Says that no lane encoded so far will be decoded or compared again. */
  default void clear() {}

  long bytes();

  /** What encoding one more batch could take beside {@link #bytes}, while an array is copied. */
  default long growthBytes() {
    return 0;
  }
}
