package io.stowage.columns.function;

import io.stowage.columns.text.SubstringFunctions;
import io.stowage.columns.text.TextTransformFunctions;
import io.stowage.columns.text.Utf8Slice;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVectorBuilder;

/**
 * Builds kernels from functions of one row, and implements the text functions that need several
 * steps.
 */
final class TextKernels {
  private TextKernels() {}

  /** Computes one row's integer or BOOLEAN result. */
  interface RowToLong {
    long apply(KernelArguments in, int row);
  }

  /** Computes one row's text. */
  interface RowToText {
    Utf8Slice apply(KernelArguments in, int row);
  }

  /** Appends one row's text to a builder, in any number of parts. */
  interface RowTextWriter {
    void write(KernelArguments in, int row, TextVectorBuilder out);
  }

  static ScalarKernel returningLong(RowToLong function) {
    return in -> LongVector.generate(in.rows(), row -> function.apply(in, row));
  }

  static ScalarKernel returningText(RowToText rowToText) {
    return writingText((in, row, out) -> rowToText.apply(in, row).writeTo(out));
  }

  static ScalarKernel writingText(RowTextWriter writer) {
    return in -> {
      TextVectorBuilder out = in.newText();
      for (int row = 0; row < in.rows(); row++) {
        writer.write(in, row, out);
        out.endRow();
      }
      return out.build();
    };
  }

  static void concat(KernelArguments in, int row, TextVectorBuilder out) {
    for (int argument = 0; argument < in.count(); argument++) {
      in.text(argument, row).writeTo(out);
    }
  }

  static Utf8Slice substring(KernelArguments in, int row) {
    return in.count() == 2
        ? SubstringFunctions.substring(in.text(0, row), in.longs(1)[row])
        : SubstringFunctions.substring(in.text(0, row), in.longs(1)[row], in.longs(2)[row]);
  }

  static Utf8Slice trimBoth(KernelArguments in, int row) {
    return SubstringFunctions.trimEnd(
        SubstringFunctions.trimStart(in.text(0, row), in.text(1, row)), in.text(1, row));
  }

  static void padStart(KernelArguments in, int row, TextVectorBuilder out) {
    TextTransformFunctions.padding(in.text(0, row), in.longs(1)[row], in.text(2, row), out);
    in.text(0, row).take(in.longs(1)[row]).writeTo(out);
  }

  static void padEnd(KernelArguments in, int row, TextVectorBuilder out) {
    in.text(0, row).take(in.longs(1)[row]).writeTo(out);
    TextTransformFunctions.padding(in.text(0, row), in.longs(1)[row], in.text(2, row), out);
  }
}
