package io.stowage.columns.expression;

import io.stowage.columns.vector.ArrayVectors;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.columns.vector.VectorBuilder;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.ArrayCursor;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.ArrayWriter;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.List;

/**
 * Evaluates an expression for each element of each row's array. The elements of many rows are put
 * into one vector, so the expression runs on the ordinary kernels. Its results are then folded back
 * into one value for each row.
 */
final class ArrayLambdaEvaluator implements ExpressionEvaluator {
  private final boolean isTest;
  private final DataType elementType;
  private final ExpressionEvaluator arrays;
  private final List<ExpressionEvaluator> captured;
  private final CompiledProjection body;

  /** Takes the results for each row's elements, and then the end of that row. */
  private interface Fold {
    void add(Vector results, int position);

    void endRow();

    Vector build();
  }

  ArrayLambdaEvaluator(FunctionCall call, ExpressionCompiler compiler) {
    List<Expr> further = call.arguments().subList(2, call.arguments().size());
    isTest = call.function() == ScalarFunction.ARRAY_ANY;
    elementType = ((ArrayType) call.argument(0).type()).element();
    arrays = compiler.compile(call.argument(0));
    captured = further.stream().map(compiler::compile).toList();
    List<Column> inputs = new ArrayList<>(List.of(new Column(0, "", elementType)));
    further.forEach(value -> inputs.add(new Column(inputs.size(), "", value.type())));
    body = CompiledProjection.compile(List.of(overColumns(call.argument(1))), inputs);
  }

  private static Expr overColumns(Expr expr) {
    if (!(expr instanceof FunctionCall call)) {
      return expr;
    }
    if (call.function() == ScalarFunction.LAMBDA_ARGUMENT) {
      return new Column(
          (int) ((Value.Whole) ((Literal) call.argument(0)).value()).value(), "", call.type());
    }
    List<Expr> arguments = new ArrayList<>(call.arguments());
    arguments.replaceAll(ArrayLambdaEvaluator::overColumns);
    if (call.function() == ScalarFunction.ARRAY_MAP
        || call.function() == ScalarFunction.ARRAY_ANY) {
      // An inner expression has arguments of its own.
      arguments.set(1, call.argument(1));
    }
    return new FunctionCall(call.function(), arguments, call.type());
  }

  @Override
  public Vector evaluate(EvaluationContext context) {
    ExpressionBatchSizer budget = context.budget();
    long mark = budget.mark();
    TextVector input = (TextVector) arrays.evaluate(context);
    Batch others =
        Batch.of(
            context.rows(),
            captured.stream()
                .map(value -> value.evaluate(context).drawingFrom(VectorArena.HEAP))
                .toList());
    Fold fold =
        isTest
            ? new AnyTrue(input.size())
            : new Collected(new TextVectorBuilder(input.size(), 0, budget.textRoom()));
    Pass pass = new Pass(others, fold);
    for (int row = 0; row < input.size(); row++) {
      for (ArrayCursor element = ArrayVectors.cursor(input, row); element.next(); ) {
        pass.add(element, row);
      }
    }
    pass.finish(input.size());
    budget.releaseTo(mark);
    Vector result = fold.build();
    return budget.charge(
        result.withNulls(NullMasks.either(result.nulls(), input.nulls(), input.size())));
  }

  /** One evaluation. It takes a batch of elements at a time, however long the arrays are. */
  private final class Pass {

    private final Batch others;
    private final Fold fold;
    private final int[] rowOfElement = new int[Batch.TARGET_ROWS];
    private VectorBuilder elements = VectorBuilder.of(elementType, rowOfElement.length);
    private long bytes;
    private int endedRows;

    Pass(Batch others, Fold fold) {
      this.others = others;
      this.fold = fold;
    }

    void add(ArrayCursor element, int row) {
      if (elements.size() == rowOfElement.length || bytes > Batch.TARGET_BYTES) {
        evaluate();
        elements = VectorBuilder.of(elementType, rowOfElement.length);
        bytes = 0;
      }
      rowOfElement[elements.size()] = row;
      bytes += element.length();
      ArrayVectors.append(element, elements);
    }

    void finish(int rows) {
      if (elements.size() > 0) {
        evaluate();
      }
      endRowsBefore(rows);
    }

    private void evaluate() {
      int count = elements.size();
      Batch input =
          Batch.of(count, elements.build()).beside(others.select(rowOfElement.clone(), count));
      for (int done = 0; done < count; ) {
        Vector results = body.apply(input, done).column(0);
        for (int i = 0; i < results.size(); i++) {
          endRowsBefore(rowOfElement[done++]);
          fold.add(results, i);
        }
      }
    }

    private void endRowsBefore(int row) {
      for (; endedRows < row; endedRows++) {
        fold.endRow();
      }
    }
  }

  private static final class Collected implements Fold {
    private final ArrayWriter array = new ArrayWriter();
    private final TextVectorBuilder out;

    Collected(TextVectorBuilder out) {
      this.out = out;
    }

    @Override
    public void add(Vector results, int position) {
      ArrayVectors.add(results, position, array);
    }

    @Override
    public void endRow() {
      ArrayVectors.finishRow(array.buffer(), out);
    }

    @Override
    public Vector build() {
      return out.build();
    }
  }

  private static final class AnyTrue implements Fold {
    private final long[] truths;
    private final boolean[] unknown;
    private int row;

    AnyTrue(int rows) {
      truths = new long[rows];
      unknown = new boolean[rows];
    }

    @Override
    public void add(Vector results, int position) {
      if (results.isNull(position)) {
        unknown[row] = true;
      } else {
        truths[row] |= ((LongVector) results).get(position);
      }
    }

    @Override
    public void endRow() {
      unknown[row] &= truths[row] == 0;
      row++;
    }

    @Override
    public Vector build() {
      return new LongVector(truths, unknown, row);
    }
  }
}
