package io.stowage.columns.vector;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;

/** Gives vectors other physical forms with the same rows, so that tests reach every form's code. */
public final class VectorForms {
  private VectorForms() {}

  /** A copy in the arena's arrays, in which most whole numbers are coded if they can be. */
  public static Batch vary(Batch batch, Random random, VectorArena arena) {
    return Batch.of(
        batch.rows(), batch.columns().stream().map(column -> vary(column, random, arena)).toList());
  }

  public static Vector vary(Vector vector, Random random, VectorArena arena) {
    Vector copy = vector.gather(IntStream.range(0, vector.size()).toArray(), vector.size(), arena);
    return switch (copy) {
      case LongVector longs -> vary(longs, random);
      case NumericVector numbers when numbers.isNarrow() ->
          NumericVector.of(vary((LongVector) numbers.unscaled(), random), numbers.scale());
      default -> copy;
    };
  }

  private static LongVector vary(LongVector vector, Random random) {
    LongVector tight = vector.tight();
    if (random.nextInt(4) == 0 || tight.max() - tight.min() < 0) {
      return random.nextBoolean() ? vector : tight;
    }
    int[] present = IntStream.range(0, vector.size()).filter(row -> !vector.isNull(row)).toArray();
    long step = random.nextInt(4) == 0 ? 1 : 0;
    for (int row : present) {
      step = CodeFrame.gcd(step, vector.get(row) - tight.min());
    }
    step = Math.max(step, 1);
    long slack = step < 1L << 50 ? step * random.nextInt(3) : 0;
    long least = Math.min(tight.min(), tight.min() - slack);
    CodeFrame frame = CodeFrame.spanning(least, Math.max(tight.max(), tight.max() + slack), step);
    if (frame == null) {
      return tight;
    }
    int[] codes = vector.arena().ints(vector.size());
    Arrays.fill(codes, 0, vector.size(), random.nextBoolean() ? 0 : frame.maxCode());
    for (int row : present) {
      codes[row] = (int) ((vector.get(row) - least) / step);
    }
    return frame.vector(codes, vector.nulls(), vector.size(), vector.arena());
  }
}
