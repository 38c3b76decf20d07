package io.stowage.columns.function;

import io.stowage.columns.text.Utf8Slice;
import io.stowage.columns.vector.ArrayVectors;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.ArrayCursor;
import java.util.Arrays;

/** The argument vectors that are passed to a kernel. They have one or more rows, and no NULLs. */
public final class KernelArguments {
  private final Vector[] vectors;

  private final long textRoom;

  /** {@code textRoom} is how many bytes of text the result may have, in all its rows together. */
  public KernelArguments(Vector[] vectors, long textRoom) {
    this.textRoom = textRoom;
    this.vectors = vectors;
  }

  public Vector vector(int argument) {
    return vectors[argument];
  }

  /** A builder for the result of a function that can make text much longer than its arguments. */
  TextVectorBuilder newText() {
    return new TextVectorBuilder(rows(), 8L * rows(), textRoom);
  }

  /** Likewise, for so many bytes in all. */
  TextVectorBuilder newText(long bytes) {
    return new TextVectorBuilder(rows(), bytes > textRoom ? 0 : bytes, textRoom);
  }

  /** Some rows of the first arguments. */
  KernelArguments slice(int arguments, int from, int to) {
    Vector[] parts = new Vector[arguments];
    Arrays.setAll(parts, argument -> vectors[argument].slice(from, to));
    return new KernelArguments(parts, textRoom);
  }

  int count() {
    return vectors.length;
  }

  int rows() {
    return vectors[0].size();
  }

  LongVector wholes(int argument) {
    return (LongVector) vectors[argument];
  }

  long[] longs(int argument) {
    return ((LongVector) vectors[argument]).values();
  }

  double[] doubles(int argument) {
    return ((DoubleVector) vectors[argument]).values();
  }

  TextVector texts(int argument) {
    return (TextVector) vectors[argument];
  }

  String string(int argument, int row) {
    return texts(argument).string(row);
  }

  Utf8Slice text(int argument, int row) {
    return Utf8Slice.at(texts(argument), row);
  }

  ArrayCursor elements(int argument, int row) {
    return ArrayVectors.cursor(texts(argument), row);
  }
}
