package io.stowage.columns.vector;

import io.stowage.model.type.ArrayCursor;
import io.stowage.model.type.DataType;
import io.stowage.model.type.PhysicalForm;
import org.jspecify.annotations.Nullable;

/**
 * Puts the elements of a vector's arrays into vectors of their own, a batch at a time, however long
 * the arrays are.
 */
public final class ArrayFlattener {
  private final TextVector arrays;
  private final DataType element;
  private int row;

  /** The rest of that row, if some of its elements have been returned. */
  private @Nullable ArrayCursor rest;

  private int[] rowOfElement = {};

  public ArrayFlattener(TextVector arrays, DataType element) {
    this.arrays = arrays;
    this.element = element;
  }

  public boolean isDone() {
    return row == arrays.size();
  }

  /** The next elements, which may be none. */
  public Vector next() {
    rowOfElement = new int[Batch.TARGET_ROWS];
    int before = row;
    Vector wholes = element.form() == PhysicalForm.LONG && rest == null ? wholeRows() : arrays;
    return row > before ? wholes : anyElements();
  }

  /** For each of the elements that were last returned, the row that it came from. */
  public int[] rowOfElement() {
    return rowOfElement;
  }

  /** Takes rows of whole numbers while they are sure to fit, and have no NULL among them. */
  private Vector wholeRows() {
    int[] parents = rowOfElement;
    long[] values = new long[parents.length];
    byte[] bytes = arrays.bytes();
    int count = 0;
    int at = row;
    for (; at < arrays.size(); at++) {
      int from = arrays.start(at);
      int to = arrays.isNull(at) ? from : arrays.end(at);
      int end =
          to - from <= values.length - count
              ? ArrayCursor.readWholes(bytes, from, to, values, count)
              : -1;
      if (end < 0) {
        break;
      }
      while (count < end) {
        parents[count++] = at;
      }
    }
    row = at;
    return new LongVector(values, null, count);
  }

  private Vector anyElements() {
    VectorBuilder out = VectorBuilder.of(element, rowOfElement.length);
    long bytes = 0;
    for (; row < arrays.size(); row++) {
      ArrayCursor cursor = rest == null ? ArrayVectors.cursor(arrays, row) : rest;
      while (out.size() < rowOfElement.length && bytes < Batch.TARGET_BYTES && cursor.next()) {
        rowOfElement[out.size()] = row;
        bytes += cursor.length();
        ArrayVectors.append(cursor, out);
      }
      rest = cursor.hasNext() ? cursor : null;
      if (rest != null) {
        break;
      }
    }
    return out.build();
  }
}
