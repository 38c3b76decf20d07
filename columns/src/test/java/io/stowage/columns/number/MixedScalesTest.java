package io.stowage.columns.number;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.CodeFrame;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.columns.vector.VectorBlend;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Vectors of NUMERICs whose rows have several scales give what {@link NumericMath} gives row by
 * row.
 */
class MixedScalesTest {
  private static final int ROWS = 40;
  private final Random random = new Random(1);

  @Test
  void arithmeticKeepsEachRowsScale() {
    for (int round = 0; round < 300; round++) {
      NumericVector a = blended();
      NumericVector b = blended();
      NumericVector product = NumericArithmetic.multiply(a, b);
      NumericVector difference = NumericArithmetic.subtract(product, a);
      NumericVector rounded = NumericArithmetic.round(difference, 2, RoundingRule.HALF_AWAY);
      NumericVector both = (NumericVector) Vector.concat(List.of(a, difference));
      for (int row = 0; row < ROWS; row++) {
        Value expected =
            NumericMath.subtract(NumericMath.multiply(a.number(row), b.number(row)), a.number(row));
        assertSame(both.number(ROWS + row), expected);
        assertSame(rounded.number(row), NumericMath.round(expected, 2, RoundingRule.HALF_AWAY));
      }
    }
  }

  @Test
  void deviationsHaveTheSameDigits() {
    for (int round = 0; round < 300; round++) {
      NumericVector a = round % 2 == 0 ? ofOneScale() : blended();
      NumericVector b =
          (NumericVector) VectorBlend.choose(coinFlips(), a, ofOneScale(), VectorArena.HEAP);
      NumericVector sums = NumericArithmetic.add(a, b);
      NumericVector squares =
          NumericArithmetic.add(NumericArithmetic.multiply(a, a), NumericArithmetic.multiply(b, b));
      NumericVector variances =
          NumericDeviations.variances(
              sums, squares, LongVector.constant(2, ROWS), LongVector.constant(1, ROWS));
      NumericVector deviations = NumericDeviations.deviations(variances);
      for (int row = 0; row < ROWS; row++) {
        Value expected = NumericMath.variance(sums.number(row), squares.number(row), 2, 1);
        assertSame(variances.number(row), expected);
        assertSame(deviations.number(row), NumericMath.deviation(expected));
      }
    }
  }

  private static void assertSame(Value actual, Value expected) {
    assertThat(NumericVector.formatException(actual))
        .isEqualTo(NumericVector.formatException(expected));
  }

  private NumericVector blended() {
    int[] first = coinFlips();
    NumericVector a = ofOneScale();
    NumericVector b = ofOneScale();
    NumericVector blend = (NumericVector) VectorBlend.choose(first, a, b, VectorArena.HEAP);
    for (int row = 0; row < ROWS; row++) {
      assertSame(blend.number(row), (first[row] == 1 ? a : b).number(row));
    }
    return blend;
  }

  private int[] coinFlips() {
    return random.ints(ROWS, 0, 2).toArray();
  }

  private NumericVector ofOneScale() {
    long limit = 1L << random.nextInt(random.nextBoolean() ? 14 : 62);
    LongVector values = LongVector.of(random.longs(ROWS, -limit, limit).toArray());
    return NumericVector.of(
        CodeFrame.narrow(values), random.nextInt(random.nextBoolean() ? 3 : 22));
  }
}
