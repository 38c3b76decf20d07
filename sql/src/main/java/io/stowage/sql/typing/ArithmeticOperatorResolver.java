package io.stowage.sql.typing;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.DataType.Kind;
import io.stowage.model.type.NumericType;
import java.util.List;

/** The arithmetic operators, on numbers. */
final class ArithmeticOperatorResolver {
  private ArithmeticOperatorResolver() {}

  static void define(FunctionRegistry table) {
    table.term(
        "+",
        1,
        2,
        a ->
            a.size() == 1
                ? BoundExpression.of(TypeCoercion.undeclared(a.number(0)))
                : numbers(ScalarFunction.ADD, a));
    table.term("-", 1, 2, a -> a.size() == 1 ? negate(a) : numbers(ScalarFunction.SUBTRACT, a));
    table.term("*", 2, 2, a -> numbers(ScalarFunction.MULTIPLY, a));
    table.term("/", 2, 2, a -> numbers(ScalarFunction.DIVIDE, a));
    table.term("%", 2, 2, a -> numbers(ScalarFunction.MODULO, a));
    table.alias("mod", "%");
    table.expr("&", 2, 2, a -> bits(ScalarFunction.BIT_AND, a));
    table.expr("|", 2, 2, a -> bits(ScalarFunction.BIT_OR, a));
    table.expr("#", 2, 2, a -> bits(ScalarFunction.BIT_XOR, a));
    table.expr("<<", 2, 2, a -> shift(ScalarFunction.SHIFT_LEFT, a));
    table.expr(">>", 2, 2, a -> shift(ScalarFunction.SHIFT_RIGHT, a));
  }

  /** One of the five arithmetic functions of two numbers. */
  static Expr numbers(ScalarFunction function, Expr left, Expr right) {
    DataType common = TypeCoercion.ofOperands(left, right).orElseThrow();
    if (common.kind() == Kind.REAL) {
      // A double has so many more bits that rounding twice gives the same result as rounding once.
      return TypeCoercion.to(
          numbers(function, TypeCoercion.to(left, DataType.DOUBLE), right), common);
    }
    if (common.isInteger()) {
      return FunctionCall.of(function, common, left, right);
    }
    if (common.kind() == Kind.DOUBLE) {
      return FunctionCall.of(
          function, common, TypeCoercion.to(left, common), TypeCoercion.to(right, common));
    }
    return FunctionCall.of(
        function, NumericType.PLAIN, TypeCoercion.numeric(left), TypeCoercion.numeric(right));
  }

  private static BoundExpression numbers(ScalarFunction function, FunctionArguments arguments) {
    List<Expr> pair = arguments.pair();
    if (!pair.stream().map(Expr::type).allMatch(TypeCoercion::isNumber)) {
      throw arguments.mismatch();
    }
    return BoundExpression.of(numbers(function, pair.getFirst(), pair.getLast()));
  }

  private static BoundExpression negate(FunctionArguments a) {
    return BoundExpression.of(negate(a.number(0)));
  }

  static Expr negate(Expr number) {
    return unary(ScalarFunction.NEGATE, number);
  }

  /** A function whose result is the same kind of number as its argument. */
  static Expr unary(ScalarFunction function, Expr number) {
    return FunctionCall.of(function, TypeCoercion.undeclared(number.type()), number);
  }

  static Expr complement(Expr whole) {
    return numbers(
        ScalarFunction.BIT_XOR, whole, TypeCoercion.to(LiteralTyping.integer(-1), whole.type()));
  }

  private static Expr bits(ScalarFunction function, FunctionArguments a) {
    return numbers(function, a.integer(0), a.integer(1));
  }

  private static Expr shift(ScalarFunction function, FunctionArguments a) {
    return FunctionCall.of(function, a.integer(0).type(), a.integer(0), a.integer(1));
  }
}
