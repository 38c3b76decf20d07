package io.stowage.model.expr;

import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import java.util.function.BiFunction;

/** Builds casts as a time zone has them. A plain CAST to or from TIMESTAMPTZ is in UTC. */
public final class ZonedCasts {
  private ZonedCasts() {}

  /**
   * A cast between two different types.
   *
   * @param local converts between types without a zone, which may be the same
   */
  public static Expr of(
      Expr value, DataType to, SqlTimeZone zone, BiFunction<Expr, DataType, Expr> local) {
    boolean fromInstant = value.type().equals(DataType.TIMESTAMPTZ);
    if ((!fromInstant && !to.equals(DataType.TIMESTAMPTZ)) || zone.isUtc()) {
      return FunctionCall.of(ScalarFunction.CAST, to, value);
    }
    Literal name = Literal.text(zone.unambiguousName());
    if (value.type().equals(DataType.TEXT) || to.equals(DataType.TEXT)) {
      return FunctionCall.of(ScalarFunction.CAST_IN_ZONE, to, value, name);
    }
    return fromInstant
        ? local.apply(
            FunctionCall.of(ScalarFunction.TO_LOCAL_TIME, DataType.TIMESTAMP, value, name), to)
        : FunctionCall.of(
            ScalarFunction.FROM_LOCAL_TIME, to, local.apply(value, DataType.TIMESTAMP), name);
  }
}
