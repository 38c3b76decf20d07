package io.stowage.columns.function;

import static io.stowage.columns.function.NumberKernels.arithmetic;
import static io.stowage.columns.function.NumberKernels.real;
import static io.stowage.columns.function.NumberKernels.unary;
import static io.stowage.columns.function.NumberKernels.whole;
import static io.stowage.columns.function.TextKernels.counting;
import static io.stowage.columns.function.TextKernels.giving;
import static io.stowage.columns.function.TextKernels.writing;

import io.stowage.columns.number.Elementary;
import io.stowage.columns.number.Exacts;
import io.stowage.columns.number.Reals;
import io.stowage.columns.number.Rounding;
import io.stowage.columns.text.Rewriting;
import io.stowage.columns.text.Slicing;
import io.stowage.columns.time.Moments;
import io.stowage.columns.time.TimeFields;
import io.stowage.columns.vector.LongVector;
import io.stowage.model.expr.Call;
import io.stowage.model.type.DataType;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;

/** Maps each strict scalar function to its kernel. A new function is registered here. */
public final class Kernels {
  private Kernels() {}

  /** Creates the kernel for a call that is strict and is not a comparison. */
  public static Kernel of(Call call) {
    return switch (call.function()) {
      case NOT -> whole(truth -> truth ^ 1);
      case CAST -> Casts.between(call.argument(0).type(), call.type());

      case ADD -> arithmetic(call, Exacts::add, Reals::add);
      case SUBTRACT, DIFFERENCE -> arithmetic(call, Exacts::subtract, Reals::subtract);
      case MULTIPLY -> arithmetic(call, Exacts::multiply, Reals::multiply);
      case DIVIDE -> arithmetic(call, Exacts::divide, Reals::divide);
      case MODULO -> arithmetic(call, Exacts::modulo, Reals::modulo);
      case NEGATE -> unary(call, Exacts::negate, x -> -x);
      case ABS -> unary(call, Exacts::abs, Math::abs);
      case SIGN -> unary(call, Exacts::sign, x -> (x > 0 ? 1 : 0) - (x < 0 ? 1 : 0));
      case CEIL -> NumberKernels.rounding(call, Rounding.CEILING, Math::ceil);
      case FLOOR -> NumberKernels.rounding(call, Rounding.FLOOR, Math::floor);
      case ROUND -> NumberKernels.rounding(call, Rounding.HALF_AWAY, Math::rint);
      case TRUNC ->
          NumberKernels.rounding(
              call, Rounding.TOWARD_ZERO, x -> x < 0 ? Math.ceil(x) : Math.floor(x));
      case POWER -> NumberKernels.reals(Elementary::power);
      case SQRT -> real(Elementary::sqrt);
      case CBRT -> real(StrictMath::cbrt);
      case EXP -> real(Elementary::exp);
      case LN -> real(Elementary::ln);
      case LOG10 -> real(Elementary::log10);
      case SIN -> real(x -> StrictMath.sin(Elementary.angle(x)));
      case COS -> real(x -> StrictMath.cos(Elementary.angle(x)));
      case TAN -> real(x -> StrictMath.tan(Elementary.angle(x)));
      case ASIN -> real(x -> StrictMath.asin(Elementary.ratio(x)));
      case ACOS -> real(x -> StrictMath.acos(Elementary.ratio(x)));
      case ATAN -> real(StrictMath::atan);
      case ATAN2 -> NumberKernels.reals(StrictMath::atan2);
      case BIT_AND -> NumberKernels.wholes((a, b) -> a & b);
      case BIT_OR -> NumberKernels.wholes((a, b) -> a | b);
      case BIT_XOR -> NumberKernels.wholes((a, b) -> a ^ b);
      case SHIFT_LEFT -> NumberKernels.shift(call.type(), (a, bits) -> a << bits);
      case SHIFT_RIGHT -> NumberKernels.shift(call.type(), (a, bits) -> a >> bits);

      case CONCAT -> writing(TextKernels::concat);
      case LENGTH -> counting((in, i) -> in.text(0, i).characters());
      case OCTET_LENGTH -> counting((in, i) -> in.text(0, i).octets());
      case LOWER -> in -> Rewriting.lower(in.texts(0));
      case UPPER -> in -> Rewriting.upper(in.texts(0));
      case INITCAP -> giving((in, i) -> Rewriting.capitalize(in.text(0, i)));
      case SUBSTRING -> giving(TextKernels::substring);
      case LEFT -> giving((in, i) -> Slicing.left(in.text(0, i), in.longs(1)[i]));
      case RIGHT -> giving((in, i) -> Slicing.right(in.text(0, i), in.longs(1)[i]));
      case LTRIM -> giving((in, i) -> Slicing.trimStart(in.text(0, i), in.text(1, i)));
      case RTRIM -> giving((in, i) -> Slicing.trimEnd(in.text(0, i), in.text(1, i)));
      case BTRIM -> giving(TextKernels::trimBoth);
      case LPAD -> writing(TextKernels::padStart);
      case RPAD -> writing(TextKernels::padEnd);
      case STRPOS -> counting((in, i) -> Slicing.position(in.text(0, i), in.text(1, i)));
      case STARTS_WITH -> counting((in, i) -> in.text(0, i).startsWith(in.text(1, i)) ? 1 : 0);
      case REPLACE ->
          writing(
              (in, i, out) -> Rewriting.replace(in.text(0, i), in.text(1, i), in.text(2, i), out));
      case TRANSLATE ->
          writing(
              (in, i, out) ->
                  Rewriting.translate(in.text(0, i), in.text(1, i), in.text(2, i), out));
      case REPEAT -> writing((in, i, out) -> Rewriting.repeat(in.text(0, i), in.longs(1)[i], out));
      case REVERSE -> writing((in, i, out) -> Rewriting.reverse(in.text(0, i), out));
      case SPLIT_PART ->
          giving((in, i) -> Slicing.splitPart(in.text(0, i), in.text(1, i), in.longs(2)[i]));
      case ASCII -> counting((in, i) -> Rewriting.ascii(in.text(0, i)));
      case CHR -> giving((in, i) -> Rewriting.character(in.longs(0)[i]));
      case MD5 -> in -> Rewriting.md5(in.texts(0));
      case LIKE -> PatternKernels.like();
      case REGEXP_LIKE -> PatternKernels.regexLike();
      case REGEXP_REPLACE -> PatternKernels.regexReplace();
      case REGEXP_SUBSTR -> PatternKernels.regexGroup();

      case ADD_DAYS -> NumberKernels.wholes(Moments::addDays);
      case ADD_MONTHS -> NumberKernels.wholes(Moments::addMonths);
      case ADD_MICROS -> NumberKernels.wholes(Moments::addMicros);
      case EXTRACT ->
          byField(
              call.argument(1).type().equals(DataType.DATE)
                  ? TimeFields::ofDate
                  : TimeFields::ofTimestamp);
      case DATE_TRUNC -> byField(TimeFields::truncation);
      case MAKE_DATE ->
          counting((in, i) -> Moments.makeDate(in.longs(0)[i], in.longs(1)[i], in.longs(2)[i]));
      case TO_CHAR -> PatternKernels.toChar();

      case AND,
          OR,
          IS_NULL,
          IS_NOT_NULL,
          EQUAL,
          NOT_EQUAL,
          LESS,
          LESS_OR_EQUAL,
          GREATER,
          GREATER_OR_EQUAL,
          NOT_DISTINCT,
          IN,
          CASE,
          COALESCE,
          GREATEST,
          LEAST,
          ONLY_ROW,
          KEY_HASH ->
          throw new IllegalArgumentException(call.function() + " has no kernel");
    };
  }

  /** A kernel whose arguments are a literal field name and then a DATE or TIMESTAMP. */
  private static Kernel byField(Function<String, LongUnaryOperator> lookUp) {
    return in -> {
      LongUnaryOperator field = lookUp.apply(in.texts(0).string(0));
      long[] moments = in.longs(1);
      return LongVector.generate(in.rows(), i -> field.applyAsLong(moments[i]));
    };
  }
}
