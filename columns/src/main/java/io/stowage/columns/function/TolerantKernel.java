package io.stowage.columns.function;

import io.stowage.columns.text.FastValueParser;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorBuilder;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Computes another function, with NULL for each row whose values that function refuses. */
final class TolerantKernel implements ScalarKernel {
  private static final int MOST_REMEMBERED = 1024;
  private static final int LONGEST_REMEMBERED = 64;

  private final FunctionCall call;
  private final ScalarKernel kernel;

  /** An exception costs as much as a thousand good rows, and bad texts such as "n/a" repeat. */
  private final Set<String> refused = new HashSet<>();

  /** The last argument of {@code tolerant} names the function. */
  TolerantKernel(FunctionCall tolerant) {
    List<Expr> arguments = tolerant.arguments();
    var name = (Value.Text) ((Literal) arguments.getLast()).value();
    call =
        new FunctionCall(
            ScalarFunction.valueOf(name.value()),
            arguments.subList(0, arguments.size() - 1),
            tolerant.type());
    kernel =
        JsonFunctions.checkingFirst(call, FunctionDefinitions.of(call.function()).kernelFor(call));
  }

  @Override
  public Vector apply(KernelArguments in) {
    VectorBuilder out = VectorBuilder.of(call.type(), in.rows());
    if (call.function() == ScalarFunction.CAST && call.argument(0).type().isText()) {
      parse(in, out);
    } else {
      appendHalving(in, 0, in.rows(), out);
    }
    return out.build();
  }

  private void parse(KernelArguments in, VectorBuilder out) {
    TextVector text = in.texts(0);
    DataType type = call.type().heldAs();
    boolean isNumber = type.isInteger() || type.kind() == DataType.Kind.DECIMAL;
    for (int row = 0; row < in.rows(); row++) {
      if (FastValueParser.tryAppend(type, text.bytes(), text.start(row), text.end(row), out)) {
        continue;
      }
      if ((isNumber && cannotBeNumber(text, row)) || refused.contains(text.string(row))) {
        out.appendNull();
      } else if (!tryAppend(in, row, row + 1, out)) {
        out.appendNull();
        if (refused.size() < MOST_REMEMBERED && text.length(row) <= LONGEST_REMEMBERED) {
          refused.add(text.string(row));
        }
      }
    }
  }

  /** Only NaN and Infinity have a letter after E, and those have no digit. */
  private static boolean cannotBeNumber(TextVector text, int row) {
    boolean hasDigit = false;
    boolean hasLetter = false;
    for (int at = text.start(row); at < text.end(row); at++) {
      int character = text.bytes()[at];
      if (character == ',' || character == '/' || character == '$' || character == '%') {
        return true;
      }
      hasDigit |= character >= '0' && character <= '9';
      hasLetter |= character >= 'A' && (character | ' ') != 'e';
    }
    return hasDigit == hasLetter;
  }

  private void appendHalving(KernelArguments in, int from, int to, VectorBuilder out) {
    if (tryAppend(in, from, to, out)) {
      return;
    }
    if (to - from == 1) {
      out.appendNull();
    } else {
      appendHalving(in, from, (from + to) / 2, out);
      appendHalving(in, (from + to) / 2, to, out);
    }
  }

  private boolean tryAppend(KernelArguments in, int from, int to, VectorBuilder out) {
    try {
      out.appendRange(kernel.apply(in.slice(call.arguments().size(), from, to)), 0, to - from);
      return true;
    } catch (StowageException e) {
      if (!e.state().code().startsWith("22")) {
        throw e;
      }
      return false;
    }
  }
}
