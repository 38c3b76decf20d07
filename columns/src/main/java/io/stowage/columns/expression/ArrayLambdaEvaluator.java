package io.stowage.columns.expression;

import io.stowage.columns.vector.ArrayFlattener;
import io.stowage.columns.vector.ArrayVectors;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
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

  /** Combines the results for each row's elements. */
  private interface Fold {
    /** The rows of the results are in {@code rows}, from a position on. */
    void add(Vector results, int[] rows, int from);

    Vector build(int rowCount);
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
    for (var flattener = new ArrayFlattener(input, elementType); !flattener.isDone(); ) {
      Vector elements = flattener.next();
      int[] rows = flattener.rowOfElement();
      Batch batch =
          Batch.of(elements.size(), elements).beside(others.select(rows, elements.size()));
      for (int done = 0; done < elements.size(); ) {
        Vector results = body.apply(batch, done).column(0);
        fold.add(results, rows, done);
        done += results.size();
      }
    }
    budget.releaseTo(mark);
    Vector result = fold.build(input.size());
    return budget.charge(
        result.withNulls(NullMasks.either(result.nulls(), input.nulls(), input.size())));
  }

  private static final class Collected implements Fold {
    private final ArrayWriter array = new ArrayWriter();
    private final TextVectorBuilder out;

    Collected(TextVectorBuilder out) {
      this.out = out;
    }

    @Override
    public void add(Vector results, int[] rows, int from) {
      for (int i = 0; i < results.size(); i++) {
        endRowsBefore(rows[from + i]);
        ArrayVectors.add(results, i, array);
      }
    }

    @Override
    public Vector build(int rowCount) {
      endRowsBefore(rowCount);
      return out.build();
    }

    private void endRowsBefore(int row) {
      while (out.size() < row) {
        ArrayVectors.finishRow(array.buffer(), out);
      }
    }
  }

  private static final class AnyTrue implements Fold {
    private final long[] truths;
    private final boolean[] unknown;

    AnyTrue(int rows) {
      truths = new long[rows];
      unknown = new boolean[rows];
    }

    @Override
    public void add(Vector results, int[] rows, int from) {
      int[] each = ((LongVector) results).ints();
      for (int i = 0; i < results.size(); i++) {
        if (results.isNull(i)) {
          unknown[rows[from + i]] = true;
        } else {
          truths[rows[from + i]] |= each[i];
        }
      }
    }

    @Override
    public Vector build(int rowCount) {
      for (int row = 0; row < rowCount; row++) {
        unknown[row] &= truths[row] == 0;
      }
      return new LongVector(truths, unknown, rowCount);
    }
  }
}
