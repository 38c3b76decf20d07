package io.stowage.storage.external;

import java.util.Arrays;

/** The running sums of each column of some rows. */
final class CsvColumnSums {
  /** A sum that a program has printed in full differs from the exact one by about so much. */
  private static final double ROUNDING = 1e-12;

  private static final double EPSILON = Math.ulp(1.0);
  private static final int POSITIVE = 1;
  private static final int NEGATIVE = 2;

  private final double[] sums;

  /** What rounding has added to each sum, as in Kahan's summation. */
  private final double[] errors;

  /** The sums without signs. Terms that cancel still leave their rounding behind. */
  private final double[] magnitudes;

  private final double[] largest;
  private final int[] signs;
  private final long[] terms;
  private final boolean[] hasGap;

  CsvColumnSums(int columns) {
    this.sums = new double[columns];
    this.errors = new double[columns];
    this.magnitudes = new double[columns];
    this.largest = new double[columns];
    this.signs = new int[columns];
    this.terms = new long[columns];
    this.hasGap = new boolean[columns];
  }

  void add(CsvRowNumbers row) {
    for (int c = 0; c < sums.length; c++) {
      double number = row.number(c);
      if (number == 0) {
        hasGap[c] |= row.isEmpty(c);
        continue;
      }
      double term = number - errors[c];
      double sum = sums[c] + term;
      errors[c] = (sum - sums[c]) - term;
      sums[c] = sum;
      largest[c] = Math.max(largest[c], Math.abs(number));
      magnitudes[c] += Math.abs(number);
      signs[c] |= number > 0 ? POSITIVE : NEGATIVE;
      terms[c]++;
    }
  }

  void clear() {
    Arrays.fill(sums, 0);
    Arrays.fill(errors, 0);
    Arrays.fill(magnitudes, 0);
    Arrays.fill(largest, 0);
    Arrays.fill(signs, 0);
    Arrays.fill(terms, 0);
    Arrays.fill(hasGap, false);
  }

  boolean hasSumIn(CsvRowNumbers row) {
    for (int c = 0; c < sums.length; c++) {
      if (isSum(c, row.number(c))) {
        return true;
      }
    }
    return false;
  }

  boolean isSum(int column, double number) {
    return number != 0
        && Math.abs(sums[column] - number)
            <= ROUNDING * Math.abs(number) + EPSILON * magnitudes[column];
  }

  /** Whether one of a row's numbers is over twice as large as any in its column. */
  boolean isDwarfedBy(CsvRowNumbers row) {
    return isExceededBy(row, 2);
  }

  boolean isOutgrownBy(CsvRowNumbers row) {
    return isExceededBy(row, 1);
  }

  private boolean isExceededBy(CsvRowNumbers row, int factor) {
    for (int c = 0; c < sums.length; c++) {
      if (Math.abs(row.number(c)) > factor * largest[c]) {
        return true;
      }
    }
    return false;
  }

  double sum(int column) {
    return sums[column];
  }

  /** Without its sign. */
  double largest(int column) {
    return largest[column];
  }

  /** How many of a column's numbers are not zero. */
  long terms(int column) {
    return terms[column];
  }

  boolean hasBothSigns(int column) {
    return signs[column] == (POSITIVE | NEGATIVE);
  }

  boolean hasGap(int column) {
    return hasGap[column];
  }
}
