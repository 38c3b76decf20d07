package io.stowage.columns.function;

import static io.stowage.columns.function.NumericKernels.arithmetic;
import static io.stowage.columns.function.NumericKernels.real;
import static io.stowage.columns.function.NumericKernels.unary;
import static io.stowage.columns.function.NumericKernels.whole;
import static io.stowage.columns.function.TextKernels.findingText;
import static io.stowage.columns.function.TextKernels.returningLong;
import static io.stowage.columns.function.TextKernels.returningText;
import static io.stowage.columns.function.TextKernels.writingText;

import io.stowage.columns.number.CheckedDoubleMath;
import io.stowage.columns.number.DoubleArithmetic;
import io.stowage.columns.number.IntegerArithmetic;
import io.stowage.columns.number.RoundingRule;
import io.stowage.columns.text.SubstringFunctions;
import io.stowage.columns.text.TextTransformFunctions;
import io.stowage.columns.text.Utf8Slice;
import io.stowage.columns.time.DateTimeArithmetic;
import io.stowage.columns.time.DateTimeFields;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.json.JsonText;
import io.stowage.model.type.DataType;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;

/** Maps each strict scalar function to its kernel. A new function is registered here. */
public final class ScalarKernelRegistry {
  private ScalarKernelRegistry() {}

  /** Creates the kernel for a call that is strict and is not a comparison. */
  public static ScalarKernel of(FunctionCall call) {
    return DecimalKernels.find(call).orElseGet(() -> ofOtherTypes(call));
  }

  private static ScalarKernel ofOtherTypes(FunctionCall call) {
    return switch (call.function()) {
      case NOT -> whole(truth -> truth ^ 1);
      case CAST -> CastKernels.between(call.argument(0).type().heldAs(), call.type().heldAs());

      case ADD -> arithmetic(call, IntegerArithmetic::add, DoubleArithmetic::add);
      case SUBTRACT, DIFFERENCE ->
          arithmetic(call, IntegerArithmetic::subtract, DoubleArithmetic::subtract);
      case MULTIPLY -> arithmetic(call, IntegerArithmetic::multiply, DoubleArithmetic::multiply);
      case DIVIDE -> arithmetic(call, IntegerArithmetic::divide, DoubleArithmetic::divide);
      case MODULO -> arithmetic(call, IntegerArithmetic::modulo, DoubleArithmetic::modulo);
      case NEGATE -> unary(call, IntegerArithmetic::negate, x -> -x);
      case ABS -> unary(call, IntegerArithmetic::abs, Math::abs);
      case SIGN -> real(x -> (x > 0 ? 1 : 0) - (x < 0 ? 1 : 0));
      case CEIL -> NumericKernels.rounding(call, RoundingRule.CEILING, Math::ceil);
      case FLOOR -> NumericKernels.rounding(call, RoundingRule.FLOOR, Math::floor);
      case ROUND -> NumericKernels.rounding(call, RoundingRule.HALF_AWAY, Math::rint);
      case TRUNC ->
          NumericKernels.rounding(
              call, RoundingRule.TOWARD_ZERO, x -> x < 0 ? Math.ceil(x) : Math.floor(x));
      case POWER -> NumericKernels.reals(CheckedDoubleMath::power);
      case SQRT -> real(CheckedDoubleMath::sqrt);
      case WIDTH_BUCKET -> DecimalKernels.widthBucket(call.argument(0).type());
      case CBRT -> real(StrictMath::cbrt);
      case EXP -> real(CheckedDoubleMath::exp);
      case LN -> real(CheckedDoubleMath::ln);
      case LOG10 -> real(CheckedDoubleMath::log10);
      case SIN -> real(x -> StrictMath.sin(CheckedDoubleMath.angle(x)));
      case COS -> real(x -> StrictMath.cos(CheckedDoubleMath.angle(x)));
      case TAN -> real(x -> StrictMath.tan(CheckedDoubleMath.angle(x)));
      case ASIN -> real(x -> StrictMath.asin(CheckedDoubleMath.ratio(x)));
      case ACOS -> real(x -> StrictMath.acos(CheckedDoubleMath.ratio(x)));
      case ATAN -> real(StrictMath::atan);
      case ATAN2 -> NumericKernels.reals(StrictMath::atan2);
      case BIT_AND -> NumericKernels.wholes((a, b) -> a & b);
      case BIT_OR -> NumericKernels.wholes((a, b) -> a | b);
      case BIT_XOR -> NumericKernels.wholes((a, b) -> a ^ b);
      case SHIFT_LEFT -> NumericKernels.shift(call.type(), (a, bits) -> a << bits);
      case SHIFT_RIGHT -> NumericKernels.shift(call.type(), (a, bits) -> a >> bits);

      case CONCAT -> writingText(TextKernels::concat);
      case LENGTH -> returningLong((in, i) -> in.text(0, i).characters());
      case OCTET_LENGTH -> returningLong((in, i) -> in.text(0, i).octets());
      case LOWER -> in -> TextTransformFunctions.lower(in.texts(0));
      case UPPER -> in -> TextTransformFunctions.upper(in.texts(0));
      case INITCAP -> returningText((in, i) -> TextTransformFunctions.capitalize(in.text(0, i)));
      case SUBSTRING -> returningText(TextKernels::substring);
      case LEFT -> returningText((in, i) -> SubstringFunctions.left(in.text(0, i), in.longs(1)[i]));
      case RIGHT ->
          returningText((in, i) -> SubstringFunctions.right(in.text(0, i), in.longs(1)[i]));
      case LTRIM ->
          returningText((in, i) -> SubstringFunctions.trimStart(in.text(0, i), in.text(1, i)));
      case RTRIM ->
          returningText((in, i) -> SubstringFunctions.trimEnd(in.text(0, i), in.text(1, i)));
      case BTRIM -> returningText(TextKernels::trimBoth);
      case LPAD -> writingText(TextKernels::padStart);
      case RPAD -> writingText(TextKernels::padEnd);
      case STRPOS ->
          returningLong((in, i) -> SubstringFunctions.position(in.text(0, i), in.text(1, i)));
      case STARTS_WITH -> returningLong((in, i) -> in.text(0, i).startsWith(in.text(1, i)) ? 1 : 0);
      case REPLACE ->
          writingText(
              (in, i, out) ->
                  TextTransformFunctions.replace(in.text(0, i), in.text(1, i), in.text(2, i), out));
      case TRANSLATE ->
          writingText(
              (in, i, out) ->
                  TextTransformFunctions.translate(
                      in.text(0, i), in.text(1, i), in.text(2, i), out));
      case REPEAT ->
          writingText(
              (in, i, out) -> TextTransformFunctions.repeat(in.text(0, i), in.longs(1)[i], out));
      case REVERSE ->
          writingText((in, i, out) -> TextTransformFunctions.reverse(in.text(0, i), out));
      case SPLIT_PART ->
          returningText(
              (in, i) ->
                  SubstringFunctions.splitPart(in.text(0, i), in.text(1, i), in.longs(2)[i]));
      case ASCII -> returningLong((in, i) -> TextTransformFunctions.ascii(in.text(0, i)));
      case CHR -> returningText((in, i) -> TextTransformFunctions.character(in.longs(0)[i]));
      case MD5 -> in -> TextTransformFunctions.md5(in.texts(0));
      case LIKE -> PatternMatchKernels.like();
      case REGEXP_LIKE -> PatternMatchKernels.regexLike();
      case REGEXP_REPLACE -> PatternMatchKernels.regexReplace();
      case REGEXP_SUBSTR -> PatternMatchKernels.regexGroup();

      case ADD_DAYS -> NumericKernels.wholes(DateTimeArithmetic::addDays);
      case ADD_MONTHS -> NumericKernels.wholes(DateTimeArithmetic::addMonths);
      case ADD_MICROS -> NumericKernels.wholes(DateTimeArithmetic::addMicros);
      case EXTRACT ->
          byField(
              call.type(),
              call.argument(1).type().equals(DataType.DATE)
                  ? DateTimeFields::ofDate
                  : DateTimeFields::ofTimestamp);
      case DATE_TRUNC -> byField(call.type(), DateTimeFields::truncation);
      case MAKE_DATE ->
          returningLong(
              (in, i) ->
                  DateTimeArithmetic.makeDate(in.longs(0)[i], in.longs(1)[i], in.longs(2)[i]));
      case FIT -> in -> DeclaredTypeFitter.fit(in.vector(0), call.type());
      case AGE,
          ADD_INTERVAL,
          ADD_TO_TIME,
          MAKE_INTERVAL,
          INTERVAL_OF_DIFFERENCE,
          INTERVAL_KEY,
          INTERVAL_MONTHS,
          INTERVAL_DAYS,
          INTERVAL_MICROS,
          INTERVAL_EPOCH,
          INTERVAL_ADD,
          INTERVAL_MULTIPLY,
          INTERVAL_DIVIDE,
          JUSTIFY_HOURS,
          JUSTIFY_DAYS ->
          IntervalKernels.of(call);
      case TO_CHAR -> PatternMatchKernels.toChar();
      case TO_LOCAL_TIME -> new TimeZoneKernels().toLocalTime();
      case FROM_LOCAL_TIME -> new TimeZoneKernels().fromLocalTime();
      case CAST_IN_ZONE -> new TimeZoneKernels().cast(call.type());
      case ADD_IN_ZONE -> new TimeZoneKernels().addMonthsAndDays();
      case ENCODE -> writingText(BinaryEncodingKernels::encode);
      case DECODE -> writingText(BinaryEncodingKernels::decode);
      case JSON_CHECK -> returningText((in, i) -> Utf8Slice.of(JsonText.checked(in.string(0, i))));
      case JSON_NORMALIZE ->
          returningText((in, i) -> Utf8Slice.of(JsonText.normalized(in.string(0, i))));
      case JSON_KEY -> returningText((in, i) -> Utf8Slice.of(JsonText.key(in.string(0, i))));
      case JSON_SORT_KEY ->
          returningText((in, i) -> Utf8Slice.of(JsonText.sortKey(in.string(0, i))));
      case JSON_FIELD -> findingText((in, i) -> JsonText.field(in.string(0, i), in.string(1, i)));
      case JSON_ELEMENT ->
          findingText((in, i) -> JsonText.element(in.string(0, i), in.longs(1)[i]));
      case JSONB_ELEMENT ->
          findingText((in, i) -> JsonText.elementOrScalar(in.string(0, i), in.longs(1)[i]));
      case JSON_PATH_STEP ->
          findingText((in, i) -> JsonText.step(in.string(0, i), in.string(1, i)));
      case JSON_TEXT -> findingText((in, i) -> JsonText.unquoted(in.string(0, i)));
      case JSON_ARRAY_LENGTH -> returningLong((in, i) -> JsonText.arrayLength(in.string(0, i)));
      case REFUSE ->
          in -> {
            throw new StowageException(SqlState.INVALID_PARAMETER_VALUE, in.string(0, 0));
          };
      case SORT_KEY -> PackedArguments.sortKey();
      case STRING_AGG_ENTRY -> writingText(PackedArguments::stringEntry);
      case DOUBLE_PAIR -> writingText(PackedArguments::pair);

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
          KEY_HASH,
          EXACT_CAST,
          ROUNDED_MULTIPLY,
          ROUNDED_DIVIDE,
          DIV,
          SCALE,
          TRIM_SCALE,
          LOG,
          VARIANCE,
          STDDEV ->
          throw new IllegalArgumentException(call.function() + " has no kernel");
    };
  }

  /** A kernel whose arguments are a literal field name and then a DATE or TIMESTAMP. */
  private static ScalarKernel byField(DataType type, Function<String, LongUnaryOperator> lookUp) {
    return in -> {
      LongUnaryOperator field = lookUp.apply(in.texts(0).string(0));
      long[] moments = in.longs(1);
      LongVector fields = LongVector.generate(in.rows(), i -> field.applyAsLong(moments[i]));
      return type.kind() == DataType.Kind.DECIMAL ? NumericVector.of(fields, type.scale()) : fields;
    };
  }
}
