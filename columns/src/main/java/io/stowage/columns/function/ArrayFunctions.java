package io.stowage.columns.function;

import static io.stowage.columns.function.FunctionDefinition.define;
import static io.stowage.columns.function.RuntimeErrorRisk.ERROR;
import static io.stowage.columns.function.RuntimeErrorRisk.NEGLIGIBLE;
import static io.stowage.columns.function.RuntimeErrorRisk.NONE;
import static io.stowage.columns.function.TextKernels.returningLong;
import static io.stowage.columns.function.TextKernels.writingText;

import io.stowage.columns.text.SubstringFunctions;
import io.stowage.columns.text.Utf8Slice;
import io.stowage.columns.vector.ArrayVectors;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextEntryBuffer;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorBuilder;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.ArrayCursor;
import io.stowage.model.type.ArrayWriter;
import io.stowage.model.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Defines the functions of arrays. Most need not know the type of the elements. */
final class ArrayFunctions {
  /** Searching an array of more bytes checks for cancellation first. */
  private static final int LONG_ARRAY = 256;

  private ArrayFunctions() {}

  /** Adds the elements of one row's array. */
  interface RowArrayWriter {
    void write(KernelArguments in, int row, ArrayWriter out);
  }

  static List<FunctionDefinition> all() {
    return List.of(
        define(ScalarFunction.ARRAY_OF, NEGLIGIBLE),
        define(ScalarFunction.ARRAY_MAP, NEGLIGIBLE),
        define(ScalarFunction.ARRAY_ANY, NONE),
        define(ScalarFunction.LAMBDA_ARGUMENT, NONE),
        define(ScalarFunction.CARDINALITY, NONE)
            .kernel(_ -> returningLong((in, row) -> in.elements(0, row).skip(Long.MAX_VALUE))),
        define(ScalarFunction.ARRAY_ELEMENT, NONE).kernel(call -> new ElementKernel(call.type())),
        define(ScalarFunction.ARRAY_SLICE, NONE).kernel(_ -> writingText(ArrayFunctions::slice)),
        define(ScalarFunction.ARRAY_POSITIONS, NEGLIGIBLE)
            .kernel(_ -> writingArray(ArrayFunctions::positions)),
        define(ScalarFunction.ARRAY_CONTAINS, NONE)
            .kernel(_ -> returningLong((in, row) -> anyIsFound(in, row, false) ? 0 : 1)),
        define(ScalarFunction.ARRAY_OVERLAPS, NONE)
            .kernel(_ -> returningLong((in, row) -> anyIsFound(in, row, true) ? 1 : 0)),
        define(ScalarFunction.ARRAY_REPLACE, NEGLIGIBLE)
            .kernel(_ -> writingText(ArrayFunctions::replace)),
        define(ScalarFunction.ARRAY_WITHOUT_REPEATS, NONE)
            .kernel(_ -> writingText(ArrayFunctions::withoutRepeats)),
        define(ScalarFunction.ARRAY_TO_STRING, NEGLIGIBLE)
            .kernel(_ -> writingText(ArrayFunctions::join)),
        define(ScalarFunction.STRING_TO_ARRAY, NEGLIGIBLE)
            .kernel(
                _ ->
                    writingArray(
                        (in, row, out) ->
                            SubstringFunctions.split(in.text(0, row), in.text(1, row), out))),
        define(ScalarFunction.REGEXP_SPLIT, CallRisks::ofPattern)
            .kernel(_ -> PatternMatchKernels.regexSplit()),
        define(ScalarFunction.REGEXP_MATCHES, CallRisks::ofPattern)
            .kernel(_ -> PatternMatchKernels.regexMatches()),
        define(ScalarFunction.TIMESTAMP_SERIES, ERROR).kernel(_ -> new TimeZoneKernels().series()));
  }

  static ScalarKernel writingArray(RowArrayWriter writer) {
    return in -> {
      TextVectorBuilder out = in.newText();
      ArrayWriter array = new ArrayWriter();
      for (int row = 0; row < in.rows(); row++) {
        writer.write(in, row, array);
        ArrayVectors.finishRow(array.buffer(), out);
      }
      return out.build();
    };
  }

  /** Finds an element. Rising indexes into one array go on from the element before. */
  private static final class ElementKernel implements ScalarKernel {
    private final DataType type;
    private @Nullable TextEntryBuffer entries;
    private int entry;
    private long position;
    private ArrayCursor element = new ArrayCursor(new byte[0], 0, 0);

    ElementKernel(DataType type) {
      this.type = type;
    }

    @Override
    public Vector apply(KernelArguments in) {
      VectorBuilder out = type.isByteString() ? in.newText() : VectorBuilder.of(type, in.rows());
      TextVector arrays = in.texts(0);
      LongVector indexes = in.wholes(1);
      for (int row = 0; row < in.rows(); row++) {
        long index = Math.max(indexes.get(row), 0);
        if (arrays.entries() != entries || arrays.entry(row) != entry || index < position) {
          entries = arrays.entries();
          entry = arrays.entry(row);
          element = in.elements(0, row);
          position = 0;
        }
        position += element.skip(index - position);
        if (index > 0 && position == index) {
          ArrayVectors.append(element, out);
        } else {
          out.appendNull();
        }
      }
      return out.build();
    }
  }

  private static void slice(KernelArguments in, int row, TextVectorBuilder out) {
    ArrayCursor elements = in.elements(0, row);
    int before = elements.skip(Math.max(in.wholes(1).get(row), 1) - 1);
    int start = elements.end();
    if (elements.skip(Math.max(in.wholes(2).get(row), 0) - before) > 0) {
      out.extend(in.texts(0).bytes(), start, elements.end());
    }
  }

  private static void positions(KernelArguments in, int row, ArrayWriter out) {
    ArrayCursor sought = onlyElement(in, 1, row);
    ArrayCursor elements = in.elements(0, row);
    for (int index = 1; elements.next(); index++) {
      if (elements.isSameAs(sought)) {
        out.addWhole(index);
      }
    }
  }

  /** Whether the search of the first array for some element of the second has this outcome. */
  private static boolean anyIsFound(KernelArguments in, int row, boolean outcome) {
    for (ArrayCursor sought = in.elements(1, row); sought.next(); ) {
      if (in.texts(0).length(row) > LONG_ARRAY) {
        RowSizeAndCancellationGuard.checkCancelled();
      }
      boolean found = false;
      for (ArrayCursor elements = in.elements(0, row); !found && elements.next(); ) {
        found = elements.isSameAs(sought) && !sought.isNull();
      }
      if (found == outcome) {
        return true;
      }
    }
    return false;
  }

  private static void replace(KernelArguments in, int row, TextVectorBuilder out) {
    ArrayCursor keys = in.elements(1, row);
    ArrayCursor sought = onlyElement(in, 2, row);
    for (ArrayCursor elements = in.elements(0, row); elements.next() && keys.next(); ) {
      if (keys.isSameAs(sought)) {
        in.text(3, row).writeTo(out);
      } else {
        elements.copyTo(out::extend);
      }
    }
  }

  private static void withoutRepeats(KernelArguments in, int row, TextVectorBuilder out) {
    ArrayCursor elements = in.elements(0, row);
    ArrayCursor keys = in.elements(1, row);
    ArrayCursor previous = in.elements(1, row);
    for (boolean first = true; elements.next() && keys.next(); first = false) {
      if (first || (previous.next() && !keys.isSameAs(previous))) {
        elements.copyTo(out::extend);
      }
    }
  }

  private static void join(KernelArguments in, int row, TextVectorBuilder out) {
    Utf8Slice delimiter = in.text(1, row);
    boolean first = true;
    for (ArrayCursor elements = in.elements(0, row); elements.next(); ) {
      if (!elements.isNull()) {
        if (!first) {
          delimiter.writeTo(out);
        }
        elements.readString(out::extend);
        first = false;
      }
    }
  }

  private static ArrayCursor onlyElement(KernelArguments in, int argument, int row) {
    ArrayCursor element = in.elements(argument, row);
    var _ = element.next();
    return element;
  }
}
