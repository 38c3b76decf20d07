package io.stowage.execution.filter;

import io.stowage.columns.number.NumericArithmetic;
import io.stowage.columns.number.RoundingRule;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.UnscaledRegister;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Optional;

/**
 * Maps join keys to longs, such that equal keys get the same one and a greater key never gets a
 * smaller one. Whole numbers stand for themselves. A NUMERIC is rounded down to {@code scale}
 * places, and one that then does not fit a long gets the nearest that does.
 */
record WholeKeyMapping(int scale) {
  /** The mapping that is cheapest for keys of this type, if they have one. */
  static Optional<WholeKeyMapping> of(DataType type) {
    if (type instanceof NumericType) {
      return Optional.of(
          new WholeKeyMapping(Math.clamp(type.scale(), 0, UnscaledRegister.LONG_DIGITS)));
    }
    return type.isInteger() || type.isDateOrTime()
        ? Optional.of(new WholeKeyMapping(0))
        : Optional.empty();
  }

  LongVector apply(Vector keys) {
    if (!(keys instanceof NumericVector numbers)) {
      return (LongVector) keys;
    }
    if (!numbers.mayHaveExceptions()) {
      NumericVector rounded =
          NumericArithmetic.round(numbers.withNulls(null), scale, RoundingRule.FLOOR);
      if (rounded.isNarrow()) {
        return (LongVector) rounded.unscaled().withNulls(keys.nulls());
      }
    }
    return LongVector.generate(keys.size(), row -> apply(numbers.number(row)))
        .withNulls(keys.nulls());
  }

  /** The key must not be NULL. NaN is the greatest NUMERIC. */
  long apply(Value key) {
    if (key instanceof Value.Exact(BigDecimal number)) {
      BigInteger unscaled = number.setScale(scale, RoundingMode.FLOOR).unscaledValue();
      return unscaled.bitLength() < Long.SIZE
          ? unscaled.longValue()
          : number.signum() < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    if (key instanceof Value.Real(double special)) {
      return special < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    return ((Value.Whole) key).value();
  }
}
