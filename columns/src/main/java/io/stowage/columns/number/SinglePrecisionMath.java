package io.stowage.columns.number;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Arrays;

/** Conversions to and from REAL, whose values are held as the doubles that equal them. */
public final class SinglePrecisionMath {
  /** As many digits as every REAL gets right, and as PostgreSQL carries over into a DECIMAL. */
  private static final MathContext RELIABLE_DIGITS = new MathContext(6, RoundingMode.HALF_EVEN);

  private SinglePrecisionMath() {}

  /** The nearest REAL, unless that would be infinite or zero where the double is not. */
  public static double round(double value) {
    float rounded = (float) value;
    boolean overflows = Float.isInfinite(rounded) && !Double.isInfinite(value);
    if (overflows || (rounded == 0 && value != 0)) {
      throw new StowageException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "value out of range for type real: " + (overflows ? "overflow" : "underflow"));
    }
    return rounded;
  }

  /** Rounds integers or DECIMALs once, where going through a double would round them twice. */
  public static Vector ofExact(Vector values, DataType type) {
    double[] reals = new double[values.size()];
    if (type.scale() == 0 && values instanceof LongVector longs) {
      Arrays.setAll(reals, row -> (float) longs.values()[row]);
    } else {
      Arrays.setAll(reals, row -> ((Value.Exact) values.value(row, type)).value().floatValue());
    }
    return DoubleVector.of(reals);
  }

  public static double[] withSixDigits(double[] reals, int count) {
    double[] rounded = new double[count];
    Arrays.setAll(
        rounded,
        row ->
            Double.isFinite(reals[row])
                ? new BigDecimal(reals[row], RELIABLE_DIGITS).doubleValue()
                : reals[row]);
    return rounded;
  }
}
