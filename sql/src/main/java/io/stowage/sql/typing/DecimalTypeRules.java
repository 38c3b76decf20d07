package io.stowage.sql.typing;

import io.stowage.columns.number.DecimalArithmetic;
import io.stowage.model.expr.Expr;
import io.stowage.model.type.DataType;
import java.math.BigDecimal;
import java.util.Optional;

/** The precision and scale of DECIMAL results. */
final class DecimalTypeRules {
  private static final int MAX = DataType.MAX_PRECISION;

  /** A quotient keeps at least this many places, and overflows rather than drop them. */
  private static final int FEWEST_PLACES = DataType.FEWEST_ROUNDED_PLACES;

  /** As many as PostgreSQL usually keeps; a quotient gets them if its whole part leaves room. */
  static final int USUAL_PLACES = 16;

  /** Products are exact up to this scale, even where that could leave too few whole digits. */
  static final int EXACT_PLACES = 24;

  private DecimalTypeRules() {}

  /** The narrowest DECIMAL that holds all the values of an integer or DECIMAL expression. */
  static DataType typeOf(Expr number) {
    if (!number.type().isInteger()) {
      return number.type();
    }
    int digits = Math.min(number.type().width() * 5 / 2, 19);
    return DataType.decimal(
        LiteralTyping.exact(number).map(BigDecimal::precision).orElse(digits), 0);
  }

  static DataType common(DataType a, DataType b) {
    return of(Math.max(whole(a), whole(b)), Math.max(a.scale(), b.scale()));
  }

  static DataType sum(DataType a, DataType b) {
    return of(Math.max(whole(a), whole(b)) + 1, Math.max(a.scale(), b.scale()));
  }

  static DataType product(DataType a, DataType b) {
    int whole = whole(a) + whole(b);
    int exact = a.scale() + b.scale();
    // What has to be rounded anyway leaves room for whole digits, as in avg(x) * avg(y).
    int fewest = exact <= EXACT_PLACES ? exact : Math.max(a.scale(), b.scale());
    return of(whole, Math.clamp(MAX - whole, fewest, exact));
  }

  /** The places that a product's whole digits leave, or else the usual ones. */
  static int placesBeside(DataType a, DataType b) {
    return Math.max(MAX - whole(a) - whole(b), USUAL_PLACES);
  }

  static DataType quotient(DataType a, DataType b) {
    return quotient(a, whole(a) + b.scale());
  }

  private static DataType quotient(DataType dividend, int whole) {
    return of(
        Math.max(whole, 1),
        Math.max(dividend.scale(), Math.clamp(MAX - whole, FEWEST_PLACES, USUAL_PLACES)));
  }

  /**
   * As {@link #quotient(DataType, DataType)}, with the places that a tiny share needs where the
   * dividend's type has whole digits that the quotient does not.
   */
  static DataType quotient(BoundExpression dividend, BoundExpression divisor) {
    DataType a = typeOf(dividend.value());
    DataType b = typeOf(divisor.value());
    int whole = whole(a) + b.scale();
    boolean isTotal = dividend.detail() == TypeDetail.Simple.TOTAL;
    Optional<BigDecimal> constant = LiteralTyping.exact(divisor.value());
    if (constant.isPresent()) {
      int zeros = constant.get().precision() - constant.get().scale() - 1;
      boolean freesPlaces = zeros >= (a.precision() == MAX ? 1 : USUAL_PLACES - FEWEST_PLACES);
      int before = isTotal ? Math.min(whole(a), MAX - FEWEST_PLACES) : whole(a);
      return quotient(a, freesPlaces ? before - zeros : whole);
    }
    boolean isShare =
        isTotal
            || (divisor.detail() == TypeDetail.Simple.TOTAL && TypeDetail.isNarrowOrTotal(dividend))
            || divisor.detail() == TypeDetail.Simple.WIDE_TOTAL
            // Its spare places do not make it likely to be tiny.
            || (divisor.detail() instanceof TypeDetail.OpenScale && isWithin(dividend, 19))
            || (dividend.detail() instanceof TypeDetail.OpenScale
                && a.scale() >= FEWEST_PLACES
                && b.precision() == MAX);
    return quotient(a, isShare ? Math.min(whole, MAX - USUAL_PLACES) : whole);
  }

  /** Whether a number's type has at most so many whole digits. */
  static boolean isWithin(BoundExpression number, int digits) {
    return !(number instanceof BoundExpression.Typed(Expr expr, _))
        || whole(typeOf(expr)) <= digits;
  }

  /** All 38 digits, with places for a quotient unless the whole digits need them. */
  static DataType widest(DataType type, int neededDigits) {
    int wanted = type.precision() == MAX && type.scale() > 0 ? USUAL_PLACES : FEWEST_PLACES;
    int room = Math.max(MAX - whole(type), Math.min(wanted, MAX - neededDigits));
    return DataType.decimal(MAX, Math.max(type.scale(), Math.min(room, USUAL_PLACES)));
  }

  /**
   * With the places of the root of its smallest value, as {@link DecimalArithmetic#sqrt} has it.
   */
  static DataType root(DataType type) {
    int places = DecimalArithmetic.ROOT_PLACES + 2 * Math.ceilDiv(type.scale(), 4);
    return of(whole(type) / 2 + 1, Math.max(places, type.scale()));
  }

  /** With one more whole digit, for 9.9 rounds to 10. */
  static DataType rounded(DataType type, long places) {
    return of(whole(type) + 1, Math.clamp(places, 0, Math.max(type.scale(), MAX - whole(type))));
  }

  static int whole(DataType type) {
    return type.precision() - type.scale();
  }

  private static DataType of(int whole, int scale) {
    return DataType.decimal(Math.clamp((long) whole + scale, 1, MAX), scale);
  }
}
