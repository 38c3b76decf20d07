package io.stowage.sql.rewrite;

import static io.stowage.model.expr.ScalarFunction.ADD;
import static io.stowage.model.expr.ScalarFunction.ADD_DAYS;
import static io.stowage.model.expr.ScalarFunction.AND;
import static io.stowage.model.expr.ScalarFunction.CASE;
import static io.stowage.model.expr.ScalarFunction.CAST;
import static io.stowage.model.expr.ScalarFunction.COALESCE;
import static io.stowage.model.expr.ScalarFunction.DIVIDE;
import static io.stowage.model.expr.ScalarFunction.EQUAL;
import static io.stowage.model.expr.ScalarFunction.GREATER;
import static io.stowage.model.expr.ScalarFunction.GREATER_OR_EQUAL;
import static io.stowage.model.expr.ScalarFunction.IN;
import static io.stowage.model.expr.ScalarFunction.IS_NOT_NULL;
import static io.stowage.model.expr.ScalarFunction.IS_NULL;
import static io.stowage.model.expr.ScalarFunction.LESS;
import static io.stowage.model.expr.ScalarFunction.LESS_OR_EQUAL;
import static io.stowage.model.expr.ScalarFunction.NOT;
import static io.stowage.model.expr.ScalarFunction.NOT_DISTINCT;
import static io.stowage.model.expr.ScalarFunction.NOT_EQUAL;
import static io.stowage.model.expr.ScalarFunction.OR;
import static io.stowage.model.expr.ScalarFunction.SUBTRACT;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;

/** Random expressions over few distinct values, so that comparisons often hold and often do not. */
final class RandomPlanExpressions {
  static final List<DataType> TYPES =
      List.of(
          DataType.INTEGER,
          DataType.INTEGER,
          DataType.BIGINT,
          DataType.decimal(12, 1),
          DataType.DATE);

  private static final List<ScalarFunction> COMPARISONS =
      List.of(
          EQUAL, EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, NOT_DISTINCT);
  private static final DataType WIDE = DataType.decimal(24, 2);
  private static final long HALF_DAY = 43_200_000_000L;

  private final Random random;

  RandomPlanExpressions(Random random) {
    this.random = random;
  }

  <T> T any(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  Value value(DataType type) {
    int n = random.nextInt(4);
    if (random.nextInt(7) == 0) {
      return Value.NULL;
    }
    return switch (type.kind()) {
      case DECIMAL ->
          new Value.Exact(BigDecimal.valueOf(type.scale() == 1 ? n * 5L : n * 75L, type.scale()));
      case DOUBLE -> new Value.Real(n * 0.5);
      case TIMESTAMP -> new Value.Whole(n * HALF_DAY);
      default -> new Value.Whole(n);
    };
  }

  Literal literal(DataType type) {
    return new Literal(value(type), type);
  }

  /** A column of this type if there is one. */
  ColumnOrLiteral operand(DataType type, List<Column> columns) {
    List<Column> fitting = columns.stream().filter(column -> column.type().equals(type)).toList();
    return fitting.isEmpty() ? literal(type) : any(fitting);
  }

  Expr scalar(DataType type, List<Column> columns) {
    ColumnOrLiteral operand = operand(type, columns);
    return switch (random.nextInt(12)) {
      case 0 -> literal(type);
      case 1 -> FunctionCall.of(COALESCE, type, operand, operand(type, columns), literal(type));
      case 2 -> FunctionCall.of(CASE, type, condition(columns, 0), operand, literal(type));
      case 3, 4 ->
          type.equals(DataType.DATE)
              ? FunctionCall.of(ADD_DAYS, type, operand, literal(DataType.INTEGER))
              : FunctionCall.of(
                  any(List.of(ADD, SUBTRACT)), type, scalar(type, columns), literal(type));
      default -> operand;
    };
  }

  Expr condition(List<Column> columns, int depth) {
    Column column = any(columns);
    DataType type = column.type();
    return switch (random.nextInt(depth == 0 ? 9 : 14)) {
      case 0 -> FunctionCall.predicate(any(List.of(IS_NULL, IS_NOT_NULL)), column);
      case 1 -> FunctionCall.predicate(IN, column, literal(type), literal(type), literal(type));
      case 2 -> compare(column, operand(type, columns));
      case 3 ->
          compare(
              widened(column, WIDE),
              literal(type.equals(DataType.DATE) ? DataType.TIMESTAMP : WIDE));
      case 4 -> compare(literal(type), scalar(type, columns));
      case 5 ->
          type.equals(DataType.INTEGER)
              ? compare(widened(column, DataType.DOUBLE), literal(DataType.DOUBLE))
              : Literal.TRUE;
      case 6 -> division(operand(DataType.INTEGER, columns));
      case 7, 8 -> compare(column, literal(type));
      case 9 -> FunctionCall.predicate(NOT, condition(columns, depth - 1));
      case 10 ->
          FunctionCall.predicate(AND, condition(columns, depth - 1), condition(columns, depth - 1));
      case 11 ->
          FunctionCall.predicate(CASE, condition(columns, 0), condition(columns, 0), Literal.FALSE);
      default -> {
        Expr common = random.nextBoolean() ? condition(columns, 0) : Literal.TRUE;
        yield FunctionCall.predicate(
            OR,
            FunctionCall.predicate(
                AND, condition(columns, depth - 1), common, condition(columns, 0)),
            FunctionCall.predicate(AND, common, condition(columns, depth - 1)));
      }
    };
  }

  /** An equality between two inputs, which cannot fail. */
  Expr link(List<Column> left, List<Column> right) {
    Column column = any(left);
    Expr other = operand(column.type(), right);
    return switch (random.nextInt(8)) {
      case 0 -> FunctionCall.predicate(NOT_DISTINCT, other, column);
      case 1 ->
          FunctionCall.predicate(
              EQUAL,
              FunctionCall.of(COALESCE, column.type(), column, literal(column.type())),
              other);
      case 2 ->
          FunctionCall.predicate(
              EQUAL,
              widened(operand(DataType.INTEGER, left), WIDE),
              operand(DataType.decimal(12, 1), right));
      case 3 ->
          FunctionCall.predicate(
              OR,
              FunctionCall.predicate(EQUAL, column, other),
              FunctionCall.predicate(
                  AND,
                  FunctionCall.predicate(IS_NULL, other),
                  FunctionCall.predicate(IS_NULL, column)));
      default -> FunctionCall.predicate(EQUAL, column, other);
    };
  }

  /** Fails on a zero, unless it guards itself or happens to be guarded by the plan below. */
  private Expr division(ColumnOrLiteral divisor) {
    Expr quotient = FunctionCall.of(DIVIDE, DataType.BIGINT, Literal.bigint(6), divisor);
    Expr test = FunctionCall.predicate(GREATER, quotient, Literal.bigint(2));
    return random.nextBoolean()
        ? test
        : FunctionCall.predicate(
            AND, FunctionCall.predicate(NOT_EQUAL, divisor, Literal.bigint(0)), test);
  }

  private Expr compare(Expr left, Expr right) {
    return FunctionCall.predicate(any(COMPARISONS), left, right);
  }

  private static Expr widened(Expr number, DataType type) {
    return FunctionCall.of(
        CAST, number.type().equals(DataType.DATE) ? DataType.TIMESTAMP : type, number);
  }
}
