package io.stowage.sql.planbuilder;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.sql.typing.ConditionalFunctionResolver;
import io.stowage.sql.typing.TypeCoercion;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Splits aggregates into two levels: the first aggregates finer groups, and the second combines
 * their results. For example, {@code count(x)} becomes the sum of the first level's counts.
 */
final class TwoLevelAggregateSplitter {
  final List<AggregateCall> first = new ArrayList<>();
  final List<AggregateCall> second = new ArrayList<>();

  /** The expressions that compute the original outputs from those of the second level. */
  final List<Assignment> finalProjections = new ArrayList<>();

  private final ColumnIdAllocator ids;

  TwoLevelAggregateSplitter(ColumnIdAllocator ids) {
    this.ids = ids;
  }

  /**
   * Whether combining partial results gives exactly the same value. It does not for sums of
   * DOUBLEs, which would be rounded twice, or for variances.
   */
  static boolean combinesExactly(AggregateCall call) {
    return !call.stateType().equals(DataType.BYTES);
  }

  void split(AggregateCall call) {
    split(call, call.argument(), call.filter());
  }

  /** The first level reads these columns in place of the call's own. */
  void split(AggregateCall call, Optional<Column> argument, Optional<Column> filter) {
    combine(call, part(call, argument, filter));
  }

  /** Adds a call's first level, and returns its result. */
  Column part(AggregateCall call, Optional<Column> argument, Optional<Column> filter) {
    first.add(new AggregateCall(ids.like(call.output()), call.function(), argument, filter));
    return first.getLast().output();
  }

  /** Adds a call's second level, which reads the first level's results from a column. */
  void combine(AggregateCall call, Column results) {
    Column output = call.output();
    Optional<Column> part = Optional.of(results);
    if (!combinesExactly(call)) {
      second.add(new AggregateCall(output, AggregateFunction.MIN, part, Optional.empty()));
    } else if (call.function() == AggregateFunction.COUNT
        || (call.function() == AggregateFunction.SUM && output.type().isInteger())) {
      Column sum = ids.fresh("sum", NumericType.PLAIN);
      second.add(new AggregateCall(sum, AggregateFunction.SUM, part, Optional.empty()));
      Expr total = TypeCoercion.to(sum, output.type());
      boolean isCount = call.function() == AggregateFunction.COUNT;
      finalProjections.add(
          new Assignment(
              output,
              isCount ? ConditionalFunctionResolver.coalesce(total, Literal.bigint(0)) : total));
    } else {
      second.add(new AggregateCall(output, call.function(), part, Optional.empty()));
    }
  }
}
