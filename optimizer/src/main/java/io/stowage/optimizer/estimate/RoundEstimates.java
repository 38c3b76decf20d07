package io.stowage.optimizer.estimate;

import java.util.stream.IntStream;

/**
 * Rounds estimates to steps of at most a tenth: 10, 11 and so on to 20, then 22, 24 and so on to
 * 50, then 55, 60 and so on to 100. No estimate is better than that. Jobs whose literals or tables
 * differ a little thus pose the search the very same problem, and it can keep its answer.
 */
public final class RoundEstimates {
  private static final int MOST_DIGITS = 40;
  private static final double[] POWERS_OF_TEN =
      IntStream.rangeClosed(0, MOST_DIGITS).mapToDouble(power -> Math.pow(10, power)).toArray();

  private RoundEstimates() {}

  public static double of(double estimate) {
    double exponent = Math.floor(Math.log10(estimate)) - 1;
    if (!(Math.abs(exponent) <= MOST_DIGITS)) {
      return estimate;
    }
    double power = POWERS_OF_TEN[(int) Math.abs(exponent)];
    double leading = exponent < 0 ? estimate * power : estimate / power;
    int step = leading < 20 ? 1 : leading < 50 ? 2 : 5;
    double rounded = Math.rint(leading / step) * step;
    return exponent < 0 ? rounded / power : rounded * power;
  }
}
