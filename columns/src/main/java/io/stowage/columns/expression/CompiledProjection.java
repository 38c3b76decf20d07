package io.stowage.columns.expression;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.List;

/** Computes a list of expressions for each row. It keeps caches, so it belongs to one thread. */
public final class CompiledProjection {
  private final List<DataType> computedTypes = new ArrayList<>();
  private final List<ExpressionEvaluator> computed = new ArrayList<>();
  private final ExpressionBatchSizer budget = new ExpressionBatchSizer();

  /** Each output's place among the input's columns followed by the computed ones. */
  private final int[] positions;

  private CompiledProjection(List<? extends Expr> expressions, List<Column> inputs) {
    ExpressionCompiler compiler = new ExpressionCompiler(expressions, inputs, budget);
    positions = new int[expressions.size()];
    for (int e = 0; e < positions.length; e++) {
      ExpressionEvaluator evaluator = compiler.compile(expressions.get(e));
      if (evaluator instanceof ExpressionEvaluator.InputColumn(int position)) {
        positions[e] = position;
      } else {
        positions[e] = inputs.size() + computed.size();
        computed.add(evaluator);
        computedTypes.add(expressions.get(e).type());
      }
    }
  }

  /** Compiles expressions for batches whose columns are exactly {@code inputs}. */
  public static CompiledProjection compile(List<? extends Expr> expressions, List<Column> inputs) {
    return new CompiledProjection(expressions, inputs);
  }

  /** Evaluates the expressions from the first row on: see {@link #apply(Batch, int)}. */
  public Batch apply(Batch input) {
    return apply(input, 0);
  }

  /**
   * Returns one column for each expression. Expressions that only pass an input column on stay
   * lazy. The result covers the input's rows from {@code from} on, as many as fit in memory
   * together. That is at least one row, and ordinarily all of them.
   */
  public Batch apply(Batch input, int from) {
    if (input.rows() == 0 || computed.isEmpty()) {
      Batch rest = input.slice(from, input.rows());
      return rest.beside(Batch.allNull(computedTypes, rest.rows())).project(positions);
    }
    return budget.evaluateFirst(
        input.rows() - from,
        count -> {
          Batch rows = input.slice(from, from + count);
          return rows.beside(compute(new EvaluationContext(rows, budget))).project(positions);
        });
  }

  private Batch compute(EvaluationContext context) {
    Vector[] results = new Vector[computed.size()];
    for (int e = 0; e < results.length; e++) {
      results[e] = computed.get(e).evaluate(context);
    }
    return Batch.of(context.rows(), results);
  }
}
