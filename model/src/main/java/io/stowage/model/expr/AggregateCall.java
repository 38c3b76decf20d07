package io.stowage.model.expr;

import io.stowage.model.type.DataType;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One aggregate and the column that receives it.
 *
 * @param filter a BOOLEAN column; only rows where it is true count
 */
public record AggregateCall(
    Column output, AggregateFunction function, Optional<Column> argument, Optional<Column> filter) {

  public Stream<Column> inputs() {
    return Stream.concat(argument.stream(), filter.stream());
  }

  /** The type of the one column in which a partial aggregate ships this call's state. */
  public DataType stateType() {
    return switch (function) {
      case COUNT, MIN, MAX, BOOL_AND, BOOL_OR, BIT_AND, BIT_OR -> output.type();
      case APPROX_COUNT_DISTINCT -> DataType.BYTES;
      case SUM -> output.type().equals(DataType.DOUBLE) ? DataType.BYTES : output.type();
      case VAR_POP, VAR_SAMP, COVAR_POP, COVAR_SAMP, CORR, STRING_AGG -> DataType.BYTES;
    };
  }
}
