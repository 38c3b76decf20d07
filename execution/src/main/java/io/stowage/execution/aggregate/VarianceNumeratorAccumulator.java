package io.stowage.execution.aggregate;

import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.columns.vector.Vector;
import java.nio.charset.StandardCharsets;

/** VARIANCE_NUMERATOR, which can have more digits than any number type. */
final class VarianceNumeratorAccumulator extends VarianceAccumulator {
  /** Those of a square of a DECIMAL, times a square of a count. */
  private static final int MOST_DIGITS = 2 * (38 + 19);

  VarianceNumeratorAccumulator() {
    super(0);
  }

  @Override
  public Vector results(int from, int to) {
    TextVectorBuilder texts = new TextVectorBuilder(to - from, (long) Long.BYTES * (to - from));
    for (int group = from; group < to; group++) {
      if (isNull(group)) {
        texts.appendNull();
      } else {
        ExactBinaryFraction whole = numerator(group);
        byte[] digits =
            whole
                .mantissa()
                .shiftLeft(whole.exponent())
                .toString()
                .getBytes(StandardCharsets.US_ASCII);
        texts.append(digits, 0, digits.length);
      }
    }
    return texts.build();
  }

  @Override
  int widestResult() {
    return MOST_DIGITS;
  }
}
