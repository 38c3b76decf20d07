package io.stowage.columns.function;

import io.stowage.columns.text.Rewriting;
import io.stowage.columns.text.Slicing;
import io.stowage.columns.text.Utf8;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextBuilder;

/**
 * Builds kernels from functions of one row, and implements the text functions that need several
 * steps.
 */
final class TextKernels {
  private TextKernels() {}

  /** Computes one row's integer or BOOLEAN result. */
  interface Counter {
    long count(Arguments in, int row);
  }

  /** Computes one row's text. */
  interface Giver {
    Utf8 give(Arguments in, int row);
  }

  /** Appends one row's text to a builder, in any number of parts. */
  interface Writer {
    void write(Arguments in, int row, TextBuilder out);
  }

  static Kernel counting(Counter counter) {
    return in -> LongVector.generate(in.rows(), row -> counter.count(in, row));
  }

  static Kernel giving(Giver giver) {
    return writing((in, row, out) -> giver.give(in, row).writeTo(out));
  }

  static Kernel writing(Writer writer) {
    return in -> {
      TextBuilder out = in.newText();
      for (int row = 0; row < in.rows(); row++) {
        writer.write(in, row, out);
        out.endRow();
      }
      return out.build();
    };
  }

  static void concat(Arguments in, int row, TextBuilder out) {
    for (int argument = 0; argument < in.count(); argument++) {
      in.text(argument, row).writeTo(out);
    }
  }

  static Utf8 substring(Arguments in, int row) {
    return in.count() == 2
        ? Slicing.substring(in.text(0, row), in.longs(1)[row])
        : Slicing.substring(in.text(0, row), in.longs(1)[row], in.longs(2)[row]);
  }

  static Utf8 trimBoth(Arguments in, int row) {
    return Slicing.trimEnd(Slicing.trimStart(in.text(0, row), in.text(1, row)), in.text(1, row));
  }

  static void padStart(Arguments in, int row, TextBuilder out) {
    Rewriting.padding(in.text(0, row), in.longs(1)[row], in.text(2, row), out);
    in.text(0, row).take(in.longs(1)[row]).writeTo(out);
  }

  static void padEnd(Arguments in, int row, TextBuilder out) {
    in.text(0, row).take(in.longs(1)[row]).writeTo(out);
    Rewriting.padding(in.text(0, row), in.longs(1)[row], in.text(2, row), out);
  }
}
