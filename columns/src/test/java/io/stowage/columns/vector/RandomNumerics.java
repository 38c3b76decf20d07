package io.stowage.columns.vector;

import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;

/** Gives NUMERICs of one scale the scales and sizes that a plain NUMERIC can have. */
public final class RandomNumerics {
  private static final List<Double> SPECIAL =
      List.of(Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY);

  private static final List<Integer> FAR = List.of(17, 19, 30, 38, 126, 128, 399, 420, 900);

  private RandomNumerics() {}

  /** A change for all values of a column. It may keep one scale, or lead to every form. */
  public static UnaryOperator<Value> variation(Random random) {
    int otherPlaces = List.of(0, 0, 2, 12).get(random.nextInt(4));
    int oddPercent = List.of(0, 0, 1, 30).get(random.nextInt(4));
    int commonZeros = random.nextInt(2);
    return value -> {
      if (!(value instanceof Value.Exact(BigDecimal number))) {
        return value;
      }
      if (random.nextInt(100) >= oddPercent) {
        return new Value.Exact(
            otherPlaces > 0 && random.nextInt(4) == 0
                ? plain(number.stripTrailingZeros())
                : padded(number, commonZeros + random.nextInt(otherPlaces + 1)));
      }
      int far = FAR.get(random.nextInt(FAR.size()));
      return switch (random.nextInt(5)) {
        case 0 -> new Value.Real(SPECIAL.get(random.nextInt(SPECIAL.size())));
        case 1 -> new Value.Exact(padded(number, far));
        case 2 -> new Value.Exact(padded(plain(number.movePointRight(far)), random.nextInt(2)));
        case 3 -> new Value.Exact(padded(number.movePointLeft(far), random.nextInt(2)));
        default -> new Value.Exact(number.add(BigDecimal.ONE.movePointLeft(far)));
      };
    };
  }

  /** Of equal values, the one that a group, MIN or MAX shows. */
  public static Value withMostPlaces(Value value, List<Value> candidates) {
    Value shown = value;
    for (Value other : candidates) {
      if (shown instanceof Value.Exact(BigDecimal a)
          && other instanceof Value.Exact(BigDecimal b)
          && a.compareTo(b) == 0
          && b.scale() > a.scale()) {
        shown = other;
      }
    }
    return shown;
  }

  private static BigDecimal padded(BigDecimal number, int zeros) {
    return number.setScale(number.scale() + zeros);
  }

  private static BigDecimal plain(BigDecimal number) {
    return number.setScale(Math.max(number.scale(), 0));
  }
}
