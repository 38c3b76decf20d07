package io.stowage.columns.vector;

import io.stowage.model.limit.ValueBuffer;
import io.stowage.model.type.ArrayCursor;
import io.stowage.model.type.ArrayWriter;
import io.stowage.model.type.NumericType;

/** Moves values between vectors and the elements of arrays, which a {@link TextVector} holds. */
public final class ArrayVectors {
  private ArrayVectors() {}

  /** The elements of a row. One that is NULL has none. */
  public static ArrayCursor cursor(TextVector arrays, int row) {
    int start = arrays.start(row);
    return new ArrayCursor(arrays.bytes(), start, arrays.isNull(row) ? start : arrays.end(row));
  }

  /** Adds a row's value to an array. */
  public static void add(Vector values, int row, ArrayWriter array) {
    if (values.isNull(row)) {
      array.addNull();
    } else if (values instanceof LongVector longs) {
      array.addWhole(longs.get(row));
    } else if (values instanceof TextVector texts) {
      array.addString(texts.bytes(), texts.start(row), texts.end(row));
    } else if (values instanceof DoubleVector doubles) {
      array.addReal(doubles.values()[row]);
    } else {
      NumericVector numbers = (NumericVector) values;
      if (numbers.isExceptional(row) || numbers.high(row) != numbers.low(row) >> 63) {
        array.add(numbers.number(row));
      } else {
        array.addDecimal(numbers.low(row), numbers.scale(row));
      }
    }
  }

  /** Appends the element at which a cursor stands to a builder of its type. */
  public static void append(ArrayCursor element, VectorBuilder out) {
    if (element.isNull()) {
      out.appendNull();
    } else if (out instanceof LongVectorBuilder longs) {
      longs.append(element.whole());
    } else if (out instanceof TextVectorBuilder texts) {
      element.readString(texts::append);
    } else if (out instanceof DoubleVectorBuilder doubles) {
      doubles.append(element.real());
    } else if (element.isShortDecimal()) {
      ((NumericVectorBuilder) out).append(element.whole(), element.scale());
    } else {
      out.append(element.value(NumericType.PLAIN));
    }
  }

  /** Appends what a buffer holds as one row, and empties the buffer. */
  public static void finishRow(ValueBuffer value, TextVectorBuilder out) {
    out.append(value.bytes(), 0, value.size());
    value.clear();
  }
}
