package io.stowage.sql.bind;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.layout.ClusterShape;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.Values;
import io.stowage.model.type.Value;
import io.stowage.sql.rewrite.draft.OperatorExpressions;
import java.util.List;

/**
 * Refuses a plan whose expressions and constants are too large to send to workers. The length of
 * the SQL text does not show this: a parameter of 8 MB may be used a thousand times, and each use
 * is sent.
 */
public final class PlanSizeLimit {
  private static final int LEAST_LIMIT = 8 << 20;
  private static final int GREATEST_LIMIT = 96 << 20;

  /**
   * A worker holds a plan several times over: as a message, as objects, and as vectors in each
   * task.
   */
  private static final int COPIES = 4;

  private static final int BYTES_PER_TERM = 16;

  private final long limit;
  private long bytes;

  private PlanSizeLimit(long limit) {
    this.limit = limit;
  }

  public static void check(LogicalQuery query, ClusterShape cluster) {
    PlanSizeLimit size =
        new PlanSizeLimit(Math.clamp(cluster.workerMemory() / COPIES, LEAST_LIMIT, GREATEST_LIMIT));
    query.nodes().forEach(node -> size.add(node.operator()));
  }

  private void add(LogicalOperator operator) {
    OperatorExpressions.of(operator).forEach(this::add);
    if (operator instanceof Scan scan) {
      add(scan.filter());
    } else if (operator instanceof Values values) {
      for (List<Value> row : values.rows()) {
        addBytes(BYTES_PER_TERM / 2);
        row.forEach(this::add);
      }
    }
  }

  private void add(Expr expr) {
    switch (expr) {
      case Column _ -> addBytes(BYTES_PER_TERM);
      case Literal literal -> add(literal.value());
      case FunctionCall call -> {
        addBytes(BYTES_PER_TERM);
        call.arguments().forEach(this::add);
      }
    }
  }

  private void add(Value value) {
    addBytes(BYTES_PER_TERM + Value.characters(value));
  }

  private void addBytes(int count) {
    bytes += count;
    if (bytes > limit) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the statement's expressions, constants and rows of system tables take more than %d MB, counting each use; read fewer rows, or load its values with COPY"
              .formatted(limit >> 20));
    }
  }
}
