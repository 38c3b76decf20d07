package io.stowage.columns.codec;

import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A {@link Prediction} for one page. */
public final class Predictor {
  private final Prediction.Method method;
  private final Vector source;

  Predictor(Prediction.Method method, Vector source) {
    this.method = method;
    this.source = source;
  }

  /** Whether a column can predict, and be predicted. Text takes part as its codes. */
  static boolean suits(Vector column) {
    return column instanceof LongVector || column instanceof NumericVector;
  }

  /** The predictor of the values that a page with these NULLs stores. */
  Predictor forStored(NullRows nulls, VectorArena scratch) {
    return new Predictor(method, nulls.stored(source, scratch));
  }

  /** Writes numbers, with or without a predictor. */
  static void write(LongVector numbers, @Nullable Predictor predictor, PageOutput out) {
    if (predictor == null) {
      NumberCodec.write(numbers, out);
      return;
    }
    long[] values = NumberCodec.valuesOf(numbers, out.scratch());
    int count = numbers.size();
    if (predictor.method == Prediction.Method.DIFFERENCE) {
      long[] rest = predictor.keys(out.scratch());
      for (int i = 0; i < count; i++) {
        rest[i] = values[i] - rest[i];
      }
      NumberCodec.write(rest, count, out);
    } else {
      writeByKey(values, count, predictor.earlierRows(out.scratch()), out);
    }
  }

  static LongVector read(
      int count, @Nullable Predictor predictor, PageInput in, VectorArena arena) {
    if (predictor == null) {
      return NumberCodec.read(count, in, arena);
    }
    long[] values;
    if (predictor.method == Prediction.Method.DIFFERENCE) {
      values = predictor.keys(in.scratch());
      long[] rest = NumberCodec.readValues(count, in);
      for (int i = 0; i < count; i++) {
        values[i] += rest[i];
      }
    } else {
      values = readByKey(count, predictor.earlierRows(in.scratch()), in);
    }
    return narrowest(values, count, arena);
  }

  /** Writes the first value of each key, and then the steps of the other rows. */
  private static void writeByKey(long[] values, int count, int[] earlier, PageOutput out) {
    long[] firsts = out.scratch().longs(count + 1);
    long[] steps = out.scratch().longs(count);
    int keys = 0;
    for (int i = 0; i < count; i++) {
      firsts[keys] = values[i];
      steps[i - keys] = values[i] - values[Math.max(earlier[i], 0)];
      keys += earlier[i] >>> 31;
    }
    NumberCodec.write(firsts, keys, out);
    if (keys < count) {
      NumberCodec.write(steps, count - keys, out);
    }
  }

  private static long[] readByKey(int count, int[] earlier, PageInput in) {
    int keys = 0;
    for (int i = 0; i < count; i++) {
      keys += earlier[i] >>> 31;
    }
    long[] stored = in.scratch().longs(count);
    NumberCodec.read(keys, in, in.scratch()).copyTo(0, stored, 0, keys);
    if (keys < count) {
      NumberCodec.read(count - keys, in, in.scratch()).copyTo(0, stored, keys, count - keys);
    }
    long[] values = in.scratch().longs(count);
    for (int i = 0, firsts = 0; i < count; i++) {
      int isFirst = earlier[i] >> 31;
      int at = (firsts & isFirst) | ((keys + i - firsts) & ~isFirst);
      values[i] = stored[at] + (values[earlier[i] & ~isFirst] & ~isFirst);
      firsts -= isFirst;
    }
    return values;
  }

  /** For each row, the last one before it that has the same key, or -1. */
  private int[] earlierRows(VectorArena scratch) {
    int count = source.size();
    NumberDictionary keys =
        Objects.requireNonNull(NumberDictionary.of(keys(scratch), count, count, scratch));
    int[] lastRows = scratch.ints(keys.size());
    Arrays.fill(lastRows, 0, keys.size(), -1);
    int[] earlier = keys.codes();
    for (int i = 0; i < count; i++) {
      int key = earlier[i];
      earlier[i] = lastRows[key];
      lastRows[key] = i;
    }
    return earlier;
  }

  /** A copy of the source's numbers, with zero for NULL, and the low 64 bits of a NUMERIC. */
  private long[] keys(VectorArena scratch) {
    int count = source.size();
    long[] keys = scratch.longs(count);
    switch (source instanceof NumericVector numbers ? numbers.unscaled() : source) {
      case LongVector longs -> longs.copyTo(0, keys, 0, count);
      case Int128Vector wide -> System.arraycopy(wide.low(), 0, keys, 0, count);
      default -> throw PageInput.corrupt("a column is predicted from one that has no numbers");
    }
    boolean[] nulls = source.nulls();
    for (int i = 0; nulls != null && i < count; i++) {
      keys[i] = nulls[i] ? 0 : keys[i];
    }
    return keys;
  }

  private static LongVector narrowest(long[] values, int count, VectorArena arena) {
    CommonDivisor form = CommonDivisor.of(values, count);
    if (form.isNarrow()) {
      int[] codes = form.codesOf(values, count, 0, arena);
      return LongVector.coded(
          codes, form.base(), form.step(), (int) form.maxCode(), null, count, arena);
    }
    long[] kept = arena.longs(count);
    System.arraycopy(values, 0, kept, 0, count);
    long most = form.base() + form.step() * form.maxCode();
    return LongVector.bounded(kept, form.base(), most, null, count, arena);
  }
}
