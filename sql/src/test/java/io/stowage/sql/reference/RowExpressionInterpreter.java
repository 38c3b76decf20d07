package io.stowage.sql.reference;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.layout.KeyHash;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.sql.rewrite.scalar.ConstantFolder;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Evaluates an expression for one row. */
final class RowExpressionInterpreter {
  private RowExpressionInterpreter() {}

  static Value evaluate(Expr expr, InterpretedRow row) {
    return switch (expr) {
      case Column column -> row.get(column);
      case Literal literal -> literal.value();
      case FunctionCall call ->
          switch (call.function()) {
            case AND -> connect(call, row, Value.FALSE, Value.TRUE);
            case OR -> connect(call, row, Value.TRUE, Value.FALSE);
            case CASE -> choose(call.arguments(), row);
            case COALESCE ->
                present(call.arguments().stream().map(a -> evaluate(a, row)))
                    .findFirst()
                    .orElse(Value.NULL);
            default -> apply(call, row.evaluate(call.arguments()));
          };
    };
  }

  private static Value connect(
      FunctionCall call, InterpretedRow row, Value deciding, Value neutral) {
    Value result = neutral;
    for (Expr argument : call.arguments()) {
      Value value = evaluate(argument, row);
      if (value.equals(deciding)) {
        return deciding;
      }
      result = value.equals(Value.NULL) ? value : result;
    }
    return result;
  }

  private static Value choose(List<Expr> arguments, InterpretedRow row) {
    for (int i = 0; i + 1 < arguments.size(); i += 2) {
      if (evaluate(arguments.get(i), row).equals(Value.TRUE)) {
        return evaluate(arguments.get(i + 1), row);
      }
    }
    return evaluate(arguments.getLast(), row);
  }

  private static Value apply(FunctionCall call, List<Value> values) {
    if (call.function().isStrict() && values.contains(Value.NULL)) {
      return Value.NULL;
    }
    Value first = values.getFirst();
    Value last = values.getLast();
    return switch (call.function()) {
      case NOT -> Value.of(first.equals(Value.FALSE));
      case IS_NULL -> Value.of(first.equals(Value.NULL));
      case IS_NOT_NULL -> Value.of(!first.equals(Value.NULL));
      case EQUAL, NOT_DISTINCT -> Value.of(Value.compare(first, last) == 0);
      case NOT_EQUAL -> Value.of(Value.compare(first, last) != 0);
      case LESS -> Value.of(Value.compare(first, last) < 0);
      case LESS_OR_EQUAL -> Value.of(Value.compare(first, last) <= 0);
      case GREATER -> Value.of(Value.compare(first, last) > 0);
      case GREATER_OR_EQUAL -> Value.of(Value.compare(first, last) >= 0);
      case IN -> in(first, values);
      case GREATEST -> present(values.stream()).max(Value::compare).orElse(Value.NULL);
      case LEAST -> present(values.stream()).min(Value::compare).orElse(Value.NULL);
      case CAST ->
          isOfIntervals(call)
                  || (call.type().kind() == DataType.Kind.DECIMAL && first instanceof Value.Real)
              ? byKernel(call, values)
              : cast(first, call.argument(0).type(), call.type());
      case EXACT_CAST, PARSE_TIMESTAMP, SORT_KEY -> byKernel(call, values);
      case REFUSE ->
          throw new StowageException(
              SqlState.INVALID_PARAMETER_VALUE, ((Value.Text) first).value());
      case ONLY_ROW -> onlyRow(first, last);
      case KEY_HASH -> new Value.Whole(KeyHash.of(values));
      case ADD_DAYS, ADD_MONTHS, ADD_MICROS, DIFFERENCE, EXTRACT, DATE_TRUNC, MAKE_DATE, TO_CHAR ->
          ReferenceDateTimeFunctions.apply(call, values);
      default ->
          isOfIntervals(call)
              ? byKernel(call, values)
              : first instanceof Value.Text || call.type().equals(DataType.TEXT)
                  ? ReferenceTextFunctions.apply(call.function(), values)
                  : ReferenceNumericFunctions.apply(call, values);
    };
  }

  private static boolean isOfIntervals(FunctionCall call) {
    return call.type().equals(DataType.INTERVAL)
        || call.arguments().stream().anyMatch(a -> a.type().equals(DataType.INTERVAL));
  }

  /** These kernels are compared with PostgreSQL instead. */
  static Value byKernel(FunctionCall call, List<Value> values) {
    List<Expr> literals =
        IntStream.range(0, values.size())
            .<Expr>mapToObj(i -> new Literal(values.get(i), call.argument(i).type()))
            .toList();
    return ConstantFolder.compute(new FunctionCall(call.function(), literals, call.type())).value();
  }

  private static Value in(Value sought, List<Value> values) {
    boolean found = present(values.stream().skip(1)).anyMatch(v -> Value.compare(sought, v) == 0);
    return !found && values.contains(Value.NULL) ? Value.NULL : Value.of(found);
  }

  private static Value onlyRow(Value count, Value value) {
    if (count instanceof Value.Whole(long rows) && rows > 1) {
      throw new StowageException(SqlState.CARDINALITY_VIOLATION, "more than one row");
    }
    return value;
  }

  private static Value cast(Value value, DataType from, DataType to) {
    if (value instanceof Value.Text(String text)) {
      return ValueTextFormat.parse(to, text);
    }
    return switch (to.kind()) {
      case TIMESTAMPTZ, REAL, UUID, BYTEA, TIME, INTERVAL, JSON, JSONB, ARRAY ->
          throw new IllegalArgumentException(
              "casts to " + to + " are compared with PostgreSQL instead");
      case TEXT ->
          new Value.Text(
              from.equals(DataType.BOOLEAN)
                  ? Boolean.toString(value.equals(Value.TRUE))
                  : ValueTextFormat.format(from, value));
      case BOOLEAN -> Value.of(ReferenceNumericFunctions.whole(value) != 0);
      case DOUBLE -> new Value.Real(ReferenceNumericFunctions.real(value));
      case SMALLINT, INTEGER, BIGINT ->
          ReferenceNumericFunctions.fit(
              ReferenceNumericFunctions.exact(
                  value instanceof Value.Real(double real)
                      ? new Value.Real(Math.rint(real))
                      : value),
              to);
      case DECIMAL -> ReferenceNumericFunctions.fit(ReferenceNumericFunctions.exact(value), to);
      case DATE, TIMESTAMP ->
          ReferenceDateTimeFunctions.valueOf(ReferenceDateTimeFunctions.timeOf(value, from), to);
      case BYTES -> throw new AssertionError("nothing is cast to BYTES");
    };
  }

  private static Stream<Value> present(Stream<Value> values) {
    return values.filter(value -> !value.equals(Value.NULL));
  }
}
