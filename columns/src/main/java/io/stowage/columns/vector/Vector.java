package io.stowage.columns.vector;

import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One column of a batch. A vector knows only its physical representation; the plan knows its {@link
 * DataType}.
 *
 * <p>Vectors are immutable by convention: they take and expose their arrays without copying, and
 * nobody may write to those. An array may be longer than the vector. Its content at a NULL row is
 * arbitrary, but safe to read.
 *
 * <p>A vector's arrays may be lent by a {@link VectorArena}, and then so may those of any vector
 * that is made from it. Only {@link #compact}, {@link #lasting} and the builders return one that is
 * sure to last.
 */
public abstract sealed class Vector
    permits LongVector, DoubleVector, Int128Vector, NumericVector, TextVector {
  private final int size;
  private final boolean @Nullable [] nulls;

  private final VectorArena arena;

  Vector(int size, boolean @Nullable [] nulls, VectorArena arena) {
    this.arena = arena;
    this.size = size;
    this.nulls = nulls;
  }

  public static Vector allNull(DataType type, int size) {
    return constant(type, Value.NULL, size);
  }

  public static Vector constant(DataType type, Value value, int size) {
    return of(type, List.of(value)).repeat(0, size);
  }

  /** For tests and for small inputs only, because boxed values are slow. */
  public static Vector of(DataType type, List<Value> values) {
    VectorBuilder builder = VectorBuilder.of(type, values.size());
    values.forEach(builder::append);
    return builder.build();
  }

  /** The rows of one or more vectors of one type, in order. */
  public static Vector concat(List<Vector> parts) {
    return concat(parts, VectorArena.HEAP);
  }

  /** As {@link #concat(List)}, into the arrays of an arena. */
  public static Vector concat(List<Vector> parts, VectorArena into) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    int size = 0;
    for (Vector part : parts) {
      size = Math.addExact(size, part.size());
    }
    return switch (parts.getFirst()) {
      case LongVector _ -> concatLongs(each(LongVector.class, parts), size, into);
      case Int128Vector _ -> throw new IllegalArgumentException("unscaled values are no column");
      case NumericVector _ -> concatNumbers(each(NumericVector.class, parts), size, into);
      case DoubleVector _ -> concatDoubles(each(DoubleVector.class, parts), size, into);
      case TextVector _ -> TextVectorConcatenator.of(each(TextVector.class, parts), size, into);
    };
  }

  private static <V extends Vector> List<V> each(Class<V> form, List<Vector> parts) {
    List<V> cast = new ArrayList<>(parts.size());
    for (Vector part : parts) {
      cast.add(form.cast(part));
    }
    return cast;
  }

  private static LongVector concatLongs(List<LongVector> parts, int size, VectorArena into) {
    boolean[] nulls = NullMasks.concat(parts, size, into);
    CodeFrame frame = CodeFrame.covering(parts);
    int at = 0;
    if (frame != null) {
      int[] codes = into.ints(size);
      for (LongVector part : parts) {
        frame.recode(part, codes, at);
        at += part.size();
      }
      return frame.vector(codes, nulls, size, into);
    }
    long[] values = into.longs(size);
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (LongVector part : parts) {
      part.copyTo(0, values, at, part.size());
      at += part.size();
      min = Math.min(min, part.min());
      max = Math.max(max, part.max());
    }
    return LongVector.bounded(values, min, max, nulls, size, into);
  }

  private static Vector concatDoubles(List<DoubleVector> parts, int size, VectorArena into) {
    double[] values = into.doubles(size);
    int at = 0;
    for (DoubleVector part : parts) {
      System.arraycopy(part.values(), 0, values, at, part.size());
      at += part.size();
    }
    return new DoubleVector(values, NullMasks.concat(parts, size, into), size, into);
  }

  private static Vector concatNumbers(List<NumericVector> parts, int size, VectorArena into) {
    int greatest = 0;
    boolean aligned = true;
    for (NumericVector part : parts) {
      if (part.mayHaveExceptions() || part.high() != null) {
        return copy(parts, new NumericVectorBuilder(size));
      }
      aligned = aligned && part.isAligned();
      greatest = aligned && !part.isAllNull() ? Math.max(greatest, part.greatestScale()) : greatest;
    }
    List<LongVector> numbers = new ArrayList<>();
    boolean oneScale = true;
    for (int p = 0; aligned && p < parts.size(); p++) {
      NumericVector part = parts.get(p);
      LongVector raised = part.alignedAt(greatest);
      aligned = raised != null && numbers.add(raised);
      oneScale = oneScale && part.showsOnly(greatest);
    }
    if (aligned && oneScale) {
      return NumericVector.of(concatLongs(numbers, size, into), greatest);
    }
    byte[] scales = new byte[size];
    int at = 0;
    for (NumericVector part : parts) {
      if (!part.isAllNull()) {
        System.arraycopy(part.scaleOfEachRow(), 0, scales, at, part.size());
      }
      at += part.size();
    }
    if (aligned) {
      return NumericVector.ofAligned(concatLongs(numbers, size, into), greatest, scales);
    }
    numbers = parts.stream().map(part -> (LongVector) part.unscaled()).toList();
    return NumericVector.of(concatLongs(numbers, size, into), scales);
  }

  static Vector copy(List<? extends Vector> parts, VectorBuilder builder) {
    for (Vector part : parts) {
      builder.appendRange(part, 0, part.size());
    }
    return builder.build();
  }

  public final int size() {
    return size;
  }

  /** Where the arrays of vectors that are made from this one come from. */
  public final VectorArena arena() {
    return arena;
  }

  /** The same rows, with another {@link #arena()} if its kernels use one. */
  public Vector drawingFrom(VectorArena other) {
    return this;
  }

  /** True at each NULL row. Absent if there are none; if present, there may still be none. */
  public final boolean @Nullable [] nulls() {
    return nulls;
  }

  public final boolean isNull(int row) {
    return nulls != null && nulls[row];
  }

  /**
   * Whether every row is known to be NULL without reading the flags. A vector may have only NULLs
   * even if this is false.
   */
  public final boolean isAllNull() {
    return NullMasks.areShared(nulls);
  }

  public final int nullCount() {
    return NullMasks.count(nulls, size);
  }

  /** Returns the same values with other NULL flags. */
  public abstract Vector withNulls(boolean @Nullable [] replacement);

  /** The first {@code count} of {@code rows}, which may repeat and come in any order. */
  public abstract Vector gather(int[] rows, int count);

  /** As {@link #gather(int[], int)}, into the arrays of another arena. */
  public abstract Vector gather(int[] rows, int count, VectorArena into);

  /** As {@link #gather}, with a NULL for each negative row: the padding of an outer join. */
  public final Vector gatherOrNull(int[] rows, int count) {
    return gatherOrNull(rows, count, arena);
  }

  public final Vector gatherOrNull(int[] rows, int count, VectorArena into) {
    return new RowSelection(rows, count, true, into).gather(this);
  }

  /** The rows from {@code from} up to {@code to}. */
  public abstract Vector slice(int from, int to);

  /** The first rows, without copying. */
  public abstract Vector head(int count);

  /** One row, {@code count} times. */
  public abstract Vector repeat(int row, int count);

  /** The same rows in arrays that last, and that take little more memory than the rows need. */
  public abstract Vector compact();

  /** As {@link #compact}, but text keeps its entries, however few of them it uses. */
  public Vector lasting() {
    return compact();
  }

  /** The heap that this vector keeps alive, whether or not others share it. */
  public abstract long retainedBytes();

  /** For tests and for small inputs only, because boxed values are slow. */
  public final Value value(int row, DataType type) {
    return isNull(row) ? Value.NULL : presentValue(row, type);
  }

  /** The size of the values in the fixed measure of {@link DataType#width()}. */
  public long weight(DataType type) {
    return (long) (size - nullCount()) * type.width();
  }

  abstract Value presentValue(int row, DataType type);

  /** Returns a vector of the same class with arbitrary values. */
  abstract Vector blank(int count);

  /** Object headers and the NULLs. */
  final long overheadBytes() {
    return 64L + (nulls == null || isAllNull() ? 0 : nulls.length);
  }

  /** Whether its arrays, of this length, may be lent, or waste enough to be worth copying. */
  final boolean needsCopyToKeep(int capacity) {
    return capacity > size + size / 8
        || arena.lends()
        || VectorArena.mayBeLent(capacity)
        || (nulls != null && VectorArena.mayBeLent(nulls.length));
  }
}
