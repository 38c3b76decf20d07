package io.stowage.columns.number;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/** The conversion to REAL, whose values are held as the doubles that equal them. */
public final class SinglePrecisionMath {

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
}
