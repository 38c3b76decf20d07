package io.stowage.model.layout;

import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Version 1 of the hash routing function. Stored tables depend on every bit of it. The planner uses
 * it on single values and the kernels on vectors, through the same steps: start from {@link #SEED}
 * and {@link #combine} each key's word.
 */
public final class KeyHash {
  public static final int VERSION = 1;
  public static final long SEED = 0x2545F4914F6CDD1DL;
  public static final long NULL_WORD = 0x6A09E667F3BCC909L;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private KeyHash() {}

  /** The hash that is the same for all equal keys. */
  public static long of(List<Value> keys) {
    long hash = SEED;
    for (Value key : keys) {
      hash = combine(hash, word(key));
    }
    return hash;
  }

  /** The hash under a routing's key types: see {@link Routing.Hash}. */
  public static long of(List<Value> keys, List<DataType> keyTypes) {
    long hash = SEED;
    for (int k = 0; k < keys.size(); k++) {
      Value key = keys.get(k);
      hash =
          combine(
              hash,
              key instanceof Value.Exact ? NumericHash.word(key, keyTypes.get(k)) : word(key));
    }
    return hash;
  }

  /** A hash of values as they are written, in which 1.5 and 1.50 differ. Placements use it. */
  public static long ofWritten(List<Value> values) {
    long hash = SEED;
    for (Value value : values) {
      hash =
          combine(
              hash,
              value instanceof Value.Exact(BigDecimal exact)
                  ? NumericHash.unscaledWord(exact.unscaledValue())
                  : word(value));
    }
    return hash;
  }

  /** Folds one key into a hash, with SplitMix64's finalizer. A whole number is its own word. */
  public static long combine(long hash, long word) {
    long mixed = hash * 0x9E3779B97F4A7C15L + word;
    mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 31);
  }

  /** Equal doubles have equal words: both zeros, and every NaN. */
  public static long word(double value) {
    return Double.doubleToLongBits(value + 0.0);
  }

  /** An unscaled DECIMAL of 128 bits. One that fits 64 bits is its own word. */
  public static long word(long high, long low) {
    return high == low >> 63 ? low : combine(high, low);
  }

  /** Text as UTF-8. */
  public static long word(byte[] bytes, int from, int to) {
    long hash = (long) to - from;
    int at = from;
    for (; at + Long.BYTES <= to; at += Long.BYTES) {
      hash = combine(hash, (long) WORDS.get(bytes, at));
    }
    if (to >= Long.BYTES) {
      // The same tail as below, without a loop whose length cannot be predicted.
      long lastEight = Long.reverseBytes((long) WORDS.get(bytes, to - Long.BYTES));
      return combine(hash, lastEight & ~(-1L << (Byte.SIZE * (to - at))));
    }
    long tail = 0;
    for (; at < to; at++) {
      tail = tail << 8 | (bytes[at] & 0xFF);
    }
    return combine(hash, tail);
  }

  private static long word(Value key) {
    return switch (key) {
      case Value.Null _ -> NULL_WORD;
      case Value.Whole(long value) -> value;
      case Value.Real(double value) -> word(value);
      case Value.Exact _ -> NumericHash.word(key);
      case Value.Binary binary -> {
        byte[] bytes = binary.bytes();
        yield word(bytes, 0, bytes.length);
      }
      case Value.Text(String value) -> {
        byte[] utf8 = value.getBytes(StandardCharsets.UTF_8);
        yield word(utf8, 0, utf8.length);
      }
    };
  }
}
