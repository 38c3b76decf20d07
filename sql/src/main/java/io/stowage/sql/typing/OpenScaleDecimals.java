package io.stowage.sql.typing;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.sql.lexer.ParsedTypeName;
import io.stowage.sql.rewrite.scalar.ExpressionSimplifier;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The rules for a NUMERIC whose scale the user did not write. PostgreSQL keeps all its digits. Here
 * it has a fixed scale that leaves room for more than it usually has, and a value that needs still
 * more is an error.
 */
public final class OpenScaleDecimals {
  /** It holds the 15 digits of any DOUBLE from 1e-6 to 1e18. */
  private static final DataType OF_DOUBLE = DataType.decimal(DataType.MAX_PRECISION, 20);

  static final int WHOLE_DIGITS_OF_DOUBLE = OF_DOUBLE.precision() - OF_DOUBLE.scale();

  private static final int DIGITS_OF_DOUBLE = 15;

  /** Enough for ten places of each factor. */
  private static final int PRODUCT_PLACES = 20;

  /** A large product leaves these free if it can, since it is often added to others. */
  private static final int DIGITS_FOR_SUMS = 4;

  private OpenScaleDecimals() {}

  /**
   * The type of a table's column that is made of a computed DECIMAL. It gets the places that its
   * type's whole digits leave. A wide type says little about those, so it also gets the places of a
   * quotient, as far as ten times its estimated magnitude leaves them and it has none to spare yet.
   */
  public static DataType columnFor(BoundExpression computed, double magnitude) {
    DataType type = computed.value().type();
    boolean hasSparePlaces = TypeDetail.fewestPlaces(computed) < type.scale();
    double needed = hasSparePlaces ? DataType.MAX_PRECISION : Math.ceil(Math.log10(10 * magnitude));
    return DecimalTypeRules.widest(type, Math.clamp((long) needed, 0, DataType.MAX_PRECISION));
  }

  /** {@code term::numeric}. */
  static BoundExpression cast(BoundExpression term) {
    Expr expr = TypeCoercion.typedLike(term, ParsedTypeName.BARE_DECIMAL);
    if (expr.type().isInteger() || expr.type().kind() == DataType.Kind.DECIMAL) {
      return BoundExpression.of(TypeCoercion.to(expr, DecimalTypeRules.typeOf(expr)))
          .with(TypeDetail.ofDecimal(List.of(term), Math::max));
    }
    DataType usual =
        expr.type().isFloatingPoint() ? ofDouble(term.detail()) : ParsedTypeName.BARE_DECIMAL;
    // A constant has just the places that it shows, and none to spare.
    Optional<DataType> own =
        expr instanceof Literal(Value value, DataType from) && !value.equals(Value.NULL)
            ? LiteralTyping.decimalType(ValueTextFormat.format(from, value))
            : Optional.empty();
    return new BoundExpression.Typed(
        exactly(BoundExpression.of(expr), own.orElse(usual)),
        new TypeDetail.OpenScale(own.map(DataType::scale).orElse(0), false));
  }

  /** Huge numbers get the room of the places that none of the column's values needs. */
  private static DataType ofDouble(TypeDetail detail) {
    return detail instanceof TypeDetail.HugeFloat(int fewest, int most)
        ? DataType.decimal(
            DataType.MAX_PRECISION,
            Math.max(
                DIGITS_OF_DOUBLE - fewest,
                Math.max(DataType.MAX_PRECISION - most - DIGITS_FOR_SUMS, 0)))
        : OF_DOUBLE;
  }

  /**
   * Converts to a column's type. A quotient is rounded in any case, so it may be rounded to the
   * column's places, if those are enough for a quotient. Dividing by 1 keeps it from vanishing.
   */
  static Expr assign(BoundExpression term, DataType type) {
    if (term.detail() == TypeDetail.Simple.APPROXIMATE_NUMERIC
        && DataType.FEWEST_ROUNDED_PLACES <= type.scale()) {
      return roundedUnlessTiny(term, type);
    }
    return term instanceof BoundExpression.Typed(Expr quotient, TypeDetail detail)
            && detail.isRounded()
            && DataType.FEWEST_ROUNDED_PLACES <= type.scale()
            && type.scale() < quotient.type().scale()
        ? FunctionCall.of(
            ScalarFunction.DIVIDE,
            type,
            quotient,
            new Literal(new Value.Exact(BigDecimal.ONE), DataType.decimal(1, 0)))
        : exactly(term, type);
  }

  /** A variance, power or logarithm is rounded in any case too, and must not vanish either. */
  private static Expr roundedUnlessTiny(BoundExpression real, DataType type) {
    Expr isTiny =
        FunctionCall.predicate(
            ScalarFunction.LESS,
            FunctionCall.of(ScalarFunction.ABS, DataType.DOUBLE, real.value()),
            LiteralTyping.real(Math.pow(10, -type.scale())));
    return FunctionCall.of(
        ScalarFunction.CASE, type, isTiny, exactly(real, type), TypeCoercion.to(real, type));
  }

  /** Converts to a DECIMAL type, and fails for a value that would have to be rounded. */
  static Expr exactly(BoundExpression term, DataType type) {
    Expr expr = TypeCoercion.typedLike(term, type);
    boolean mayRound =
        expr.type().isFloatingPoint()
            || expr.type().equals(DataType.TEXT)
            || expr.type().scale() > type.scale();
    if (!mayRound) {
      return TypeCoercion.to(expr, type);
    }
    Expr cast = FunctionCall.of(ScalarFunction.EXACT_CAST, type, expr);
    return expr instanceof Literal ? ExpressionSimplifier.value(cast) : cast;
  }

  /** Its text, without the trailing zeros that only its type has. */
  static Expr text(BoundExpression number) {
    Expr text = TypeCoercion.to(number.value(), DataType.TEXT);
    int fewest = TypeDetail.fewestPlaces(number);
    int spare = number.value().type().scale() - fewest;
    if (spare == 0) {
      return text;
    }
    Expr trimmed =
        call(
            ScalarFunction.CONCAT,
            call(ScalarFunction.LEFT, text, LiteralTyping.integer(-spare)),
            call(
                ScalarFunction.RTRIM,
                call(ScalarFunction.RIGHT, text, LiteralTyping.integer(spare)),
                Literal.text("0")));
    return fewest > 0 ? trimmed : call(ScalarFunction.RTRIM, trimmed, Literal.text("."));
  }

  /** The number of which this is the text, whether a plain cast or {@link #text} made that. */
  static Optional<BoundExpression> numberIn(Expr text) {
    Expr inner = text;
    while (inner instanceof FunctionCall call && call.function() != ScalarFunction.CAST) {
      inner = call.argument(0);
    }
    if (!(inner instanceof FunctionCall cast) || !TypeCoercion.isNumber(cast.argument(0).type())) {
      return Optional.empty();
    }
    BoundExpression number = BoundExpression.of(cast.argument(0));
    return cast.equals(text)
        ? Optional.of(number)
        : IntStream.range(0, cast.argument(0).type().scale())
            .mapToObj(places -> number.with(new TypeDetail.OpenScale(places, false)))
            .filter(open -> text(open).equals(text))
            .findFirst();
  }

  private static Expr call(ScalarFunction function, Expr text, Expr argument) {
    return FunctionCall.of(function, DataType.TEXT, text, argument);
  }

  /**
   * Chooses the places of a product with an open scale. Those that its factors have only to spare
   * must not add up: two columns of cents, each stored with 16 places, give 16 and not 32, which
   * would leave no room for whole digits. The places that the factors show are always kept, as far
   * as those of any product are. The further ones that a root has for tiny values give way to whole
   * digits. So do all spare places if the stored values are too large for them, and the product
   * then fails for a factor that has more.
   */
  static BoundExpression product(BoundExpression product, List<BoundExpression> factors) {
    if (!(product
        instanceof BoundExpression.Typed(FunctionCall call, TypeDetail.OpenScale detail))) {
      return product;
    }
    List<BoundExpression> open =
        factors.stream().filter(it -> it.detail() instanceof TypeDetail.OpenScale).toList();
    // With fewer places, a product is taken for one that the query rounds, and may become 0.
    int widest =
        open.stream()
            .mapToInt(it -> it.value().type().scale())
            .reduce(DataType.FEWEST_ROUNDED_PLACES, Math::max);
    int most =
        detail.isRounded()
            ? DecimalTypeRules.placesBeside(call.argument(0).type(), call.argument(1).type())
            : DataType.MAX_PRECISION;
    int spare =
        open.stream().anyMatch(OpenScaleDecimals::hasUnknownPlaces)
            ? Math.max(Math.min(call.type().scale(), most), PRODUCT_PLACES)
            : Math.min(open.size() == 1 ? Math.max(widest, PRODUCT_PLACES) : widest, most);
    int shown =
        detail.fewestPlaces() <= DecimalTypeRules.EXACT_PLACES
            ? detail.fewestPlaces()
            : Math.min(call.type().scale(), most);
    int exact = call.argument(0).type().scale() + call.argument(1).type().scale();
    int places = Math.min(exact, Math.max(shown, spare));
    int room = DataType.MAX_PRECISION - detail.wholeDigits();
    if (room < places
        && detail.fewestPlaces() < places
        && !detail.isRounded()
        && (open.size() == 1 || open.stream().noneMatch(OpenScaleDecimals::hasUnknownPlaces))) {
      int each = Math.max(room - DIGITS_FOR_SUMS - detail.fewestPlaces(), 0) / open.size();
      return new BoundExpression.Typed(
          ArithmeticOperatorResolver.numbers(
              ScalarFunction.MULTIPLY,
              withSparePlaces(each, factors.getFirst(), call.argument(0)),
              withSparePlaces(each, factors.getLast(), call.argument(1))),
          detail);
    }
    return places == call.type().scale()
        ? product
        : new BoundExpression.Typed(
            new FunctionCall(
                call.function(),
                call.arguments(),
                DataType.decimal(DataType.MAX_PRECISION, places)),
            detail);
  }

  private static Expr withSparePlaces(int spare, BoundExpression factor, Expr value) {
    int places = TypeDetail.fewestPlaces(factor) + spare;
    return factor.detail() instanceof TypeDetail.OpenScale && places < value.type().scale()
        ? exactly(factor, DataType.decimal(DataType.MAX_PRECISION, places))
        : value;
  }

  /** As with a plain NUMERIC column, no query has said how many places its values usually have. */
  private static boolean hasUnknownPlaces(BoundExpression number) {
    return TypeDetail.fewestPlaces(number) == 0
        && number.value().type().scale() >= ParsedTypeName.BARE_DECIMAL.scale();
  }
}
