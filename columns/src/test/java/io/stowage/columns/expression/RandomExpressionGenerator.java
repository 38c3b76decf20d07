package io.stowage.columns.expression;

import static io.stowage.model.expr.ScalarFunction.ABS;
import static io.stowage.model.expr.ScalarFunction.ADD;
import static io.stowage.model.expr.ScalarFunction.AND;
import static io.stowage.model.expr.ScalarFunction.CASE;
import static io.stowage.model.expr.ScalarFunction.CAST;
import static io.stowage.model.expr.ScalarFunction.CEIL;
import static io.stowage.model.expr.ScalarFunction.COALESCE;
import static io.stowage.model.expr.ScalarFunction.DIVIDE;
import static io.stowage.model.expr.ScalarFunction.EQUAL;
import static io.stowage.model.expr.ScalarFunction.FLOOR;
import static io.stowage.model.expr.ScalarFunction.GREATER;
import static io.stowage.model.expr.ScalarFunction.GREATER_OR_EQUAL;
import static io.stowage.model.expr.ScalarFunction.GREATEST;
import static io.stowage.model.expr.ScalarFunction.IN;
import static io.stowage.model.expr.ScalarFunction.IS_NOT_NULL;
import static io.stowage.model.expr.ScalarFunction.IS_NULL;
import static io.stowage.model.expr.ScalarFunction.LEAST;
import static io.stowage.model.expr.ScalarFunction.LESS;
import static io.stowage.model.expr.ScalarFunction.LESS_OR_EQUAL;
import static io.stowage.model.expr.ScalarFunction.MODULO;
import static io.stowage.model.expr.ScalarFunction.MULTIPLY;
import static io.stowage.model.expr.ScalarFunction.NEGATE;
import static io.stowage.model.expr.ScalarFunction.NOT;
import static io.stowage.model.expr.ScalarFunction.NOT_DISTINCT;
import static io.stowage.model.expr.ScalarFunction.NOT_EQUAL;
import static io.stowage.model.expr.ScalarFunction.OR;
import static io.stowage.model.expr.ScalarFunction.ROUND;
import static io.stowage.model.expr.ScalarFunction.SIGN;
import static io.stowage.model.expr.ScalarFunction.SUBTRACT;
import static io.stowage.model.expr.ScalarFunction.TRUNC;

import io.stowage.columns.vector.RandomVectors;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Well-typed expressions of the functions that {@link ReferenceExpressionEvaluator} knows, with
 * repeated parts.
 */
final class RandomExpressionGenerator {
  private static final List<ScalarFunction> COMPARISONS =
      List.of(EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, NOT_DISTINCT);

  private final RandomVectors samples;
  private final List<DataType> types;
  private final List<Expr> made = new ArrayList<>();
  final List<Column> columns = new ArrayList<>();

  RandomExpressionGenerator(RandomVectors samples) {
    this.samples = samples;
    types =
        Stream.concat(RandomVectors.TYPES.stream(), Stream.generate(this::anyDecimal).limit(4))
            .toList();
    for (DataType type : types) {
      columns.add(new Column(columns.size(), "a", type));
      columns.add(new Column(columns.size(), "b", type));
    }
  }

  DataType anyType() {
    return samples.pick(types);
  }

  Expr of(DataType type, int depth) {
    List<Expr> earlier = made.stream().filter(expr -> expr.type().equals(type)).toList();
    if (!earlier.isEmpty() && samples.below(6) == 0) {
      return samples.pick(earlier);
    }
    if (depth == 0) {
      return samples.below(4) == 0
          ? literal(type)
          : samples.pick(columns.stream().filter(column -> column.type().equals(type)).toList());
    }
    Expr call = call(type, samples.below(depth));
    made.add(call);
    return call;
  }

  private Expr call(DataType type, int depth) {
    if (samples.below(4) > 0 && type.equals(DataType.BOOLEAN)) {
      return predicate(depth);
    }
    if (samples.below(4) > 0 && (type.isInteger() || type.kind() == DataType.Kind.DECIMAL)) {
      return arithmetic(type, depth);
    }
    ScalarFunction choice = samples.pick(List.of(CASE, CASE, COALESCE, GREATEST, LEAST));
    return choice == CASE
        ? FunctionCall.of(
            CASE, type, of(DataType.BOOLEAN, depth + 1), of(type, depth), of(type, depth))
        : FunctionCall.of(choice, type, of(type, depth), of(type, depth));
  }

  private Expr predicate(int depth) {
    DataType type = anyType();
    return switch (samples.below(7)) {
      case 0, 1 ->
          FunctionCall.predicate(
              samples.pick(List.of(AND, OR)), predicate(depth), of(DataType.BOOLEAN, depth));
      case 2 -> FunctionCall.predicate(NOT, of(DataType.BOOLEAN, depth + 1));
      case 3 ->
          FunctionCall.predicate(samples.pick(List.of(IS_NULL, IS_NOT_NULL)), of(type, depth));
      case 4 ->
          FunctionCall.predicate(IN, of(type, depth), literal(type), literal(type), literal(type));
      default ->
          FunctionCall.predicate(samples.pick(COMPARISONS), of(type, depth), akin(type, depth));
    };
  }

  private Expr arithmetic(DataType type, int depth) {
    return switch (samples.below(8)) {
      case 0 -> {
        DataType source = type.isInteger() ? anyDecimalColumn() : DataType.DOUBLE;
        Expr number = akin(samples.pick(List.of(source, type, DataType.BIGINT)), depth);
        // The reference knows no NaN among DECIMALs. NumericFunctionsTest compares that with
        // PostgreSQL.
        Literal infinity = new Literal(new Value.Real(Double.POSITIVE_INFINITY), DataType.DOUBLE);
        yield FunctionCall.of(
            CAST,
            type,
            number.type().isFloatingPoint()
                ? FunctionCall.of(LEAST, number.type(), number, infinity)
                : number);
      }
      case 1 ->
          FunctionCall.of(
              samples.pick(
                  type.isInteger()
                      ? List.of(NEGATE, ABS)
                      : List.of(NEGATE, ABS, SIGN, CEIL, FLOOR)),
              type,
              akin(type, depth));
      case 2 -> {
        Expr varying =
            FunctionCall.of(MODULO, DataType.BIGINT, of(DataType.BIGINT, 0), Literal.bigint(5));
        Expr places =
            samples.pick(
                List.of(varying, Literal.bigint(samples.below(100) - 50L), Literal.bigint(1)));
        yield type.isInteger()
            ? of(type, depth)
            : FunctionCall.of(samples.pick(List.of(ROUND, TRUNC)), type, akin(type, depth), places);
      }
      default ->
          FunctionCall.of(
              samples.pick(List.of(ADD, SUBTRACT, MULTIPLY, DIVIDE, MODULO)),
              type,
              akin(type, depth),
              akin(type, depth));
    };
  }

  /** An expression that may stand beside one of this type. */
  private Expr akin(DataType type, int depth) {
    if (type.isInteger()) {
      return of(samples.pick(types.stream().filter(DataType::isInteger).toList()), depth);
    }
    return of(type.kind() == DataType.Kind.DECIMAL ? anyDecimalColumn() : type, depth);
  }

  private DataType anyDecimalColumn() {
    return samples.pick(
        types.stream().filter(type -> type.kind() == DataType.Kind.DECIMAL).toList());
  }

  private DataType anyDecimal() {
    int precision = samples.pick(List.of(1 + samples.below(38), 18, 19, 38, 38));
    return DataType.decimal(precision, samples.below(1 + samples.below(precision + 1)));
  }

  private Literal literal(DataType type) {
    return new Literal(samples.values(type, 1).getFirst(), type);
  }
}
