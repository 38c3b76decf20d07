package io.stowage.sql.typing;

import io.stowage.columns.number.DecimalArithmetic;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Sums of products or quotients. Such a number fails if it is too small for its places. But one
 * tiny row does not matter to {@code sum(share * share)}, so as a term it is rounded like the
 * others, and fails only if the whole sum has fewer than ten digits.
 */
final class SumsOfRoundedTerms {
  /** Far more than the error of a DOUBLE's product, relative to its size. */
  private static final Literal NEGLIGIBLE = LiteralTyping.real(1e-12);

  private SumsOfRoundedTerms() {}

  static Expr sum(Expr number, AggregateFunctionResolver.Accumulator into) {
    Expr term = term(number);
    Expr sum = into.sum(term);
    if (term.equals(number)) {
      return sum;
    }
    Expr isTooSmall =
        eachResult(number, SumsOfRoundedTerms::isTooSmall, _ -> Literal.FALSE, DataType.BOOLEAN);
    Expr fails =
        Expr.and(List.of(hasFewer(DecimalArithmetic.LEADING_DIGITS, sum), into.max(isTooSmall)));
    return FunctionCall.of(ScalarFunction.CASE, sum.type(), fails, underflow(sum.type()), sum);
  }

  /** The number as it is added, which is never too small. */
  static Expr term(Expr number) {
    return eachResult(number, SumsOfRoundedTerms::rounded, other -> other, number.type());
  }

  /** A {@link #sum} that never fails for being small, or any other number as it is. */
  static Expr unchecked(FunctionCall number) {
    return number.function() == ScalarFunction.CASE
            && number.argument(1).equals(underflow(number.type()))
        ? number.arguments().getLast()
        : number;
  }

  /** Replaces a number, or each result of its CASE, according to whether it can be too small. */
  private static Expr eachResult(
      Expr number,
      Function<FunctionCall, Expr> ifRounded,
      Function<Expr, Expr> otherwise,
      DataType type) {
    if (!(number instanceof FunctionCall call)
        || call.type().scale() < DataType.FEWEST_ROUNDED_PLACES) {
      return otherwise.apply(number);
    }
    if (call.function() != ScalarFunction.CASE) {
      return RoundedDecimals.isRounded(call) ? ifRounded.apply(call) : otherwise.apply(call);
    }
    int last = call.arguments().size() - 1;
    List<Expr> arguments =
        IntStream.rangeClosed(0, last)
            .mapToObj(
                i ->
                    i % 2 == 1 || i == last
                        ? eachResult(call.argument(i), ifRounded, otherwise, type)
                        : call.argument(i))
            .toList();
    return new FunctionCall(ScalarFunction.CASE, arguments, type);
  }

  private static Expr rounded(FunctionCall call) {
    return new FunctionCall(
        isProduct(call) ? ScalarFunction.ROUNDED_MULTIPLY : ScalarFunction.ROUNDED_DIVIDE,
        call.arguments(),
        call.type());
  }

  /** Whether {@link DecimalArithmetic} would fail: it has too few digits, and has lost some. */
  private static Expr isTooSmall(FunctionCall call) {
    boolean isFine = isProduct(call) && call.type().scale() >= DecimalArithmetic.FINE_PLACES;
    Expr kept = real(rounded(call));
    Expr whole =
        ArithmeticOperatorResolver.numbers(
            isProduct(call) ? ScalarFunction.MULTIPLY : ScalarFunction.DIVIDE,
            real(call.argument(0)),
            real(call.argument(1)));
    return ConditionalFunctionResolver.when(
        hasFewer(isFine ? DecimalArithmetic.LEADING_DIGITS : 1, rounded(call)),
        FunctionCall.predicate(
            ScalarFunction.GREATER,
            abs(ArithmeticOperatorResolver.numbers(ScalarFunction.SUBTRACT, kept, whole)),
            ArithmeticOperatorResolver.numbers(ScalarFunction.MULTIPLY, abs(kept), NEGLIGIBLE)));
  }

  private static Expr hasFewer(int digits, Expr number) {
    return FunctionCall.predicate(
        ScalarFunction.LESS, abs(number), smallestWith(digits, number.type()));
  }

  /** A product that is too small for the type, and so raises the error. */
  private static Expr underflow(DataType type) {
    return FunctionCall.of(
        ScalarFunction.MULTIPLY,
        type,
        smallestWith(1, type),
        smallestWith(1, DataType.decimal(1, 1)));
  }

  private static Literal smallestWith(int digits, DataType type) {
    BigDecimal unscaled = BigDecimal.TEN.pow(digits - 1);
    return new Literal(new Value.Exact(unscaled.movePointLeft(type.scale())), type);
  }

  private static boolean isProduct(FunctionCall call) {
    return call.function() == ScalarFunction.MULTIPLY;
  }

  private static Expr real(Expr number) {
    return TypeCoercion.to(number, DataType.DOUBLE);
  }

  private static Expr abs(Expr number) {
    return FunctionCall.of(ScalarFunction.ABS, number.type(), number);
  }
}
