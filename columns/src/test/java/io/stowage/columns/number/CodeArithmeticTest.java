package io.stowage.columns.number;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.CodeFrame;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;

class CodeArithmeticTest {
  private static final int ROWS = 12;

  @Example
  void aConstantChangesOnlyTheFrame() {
    LongVector minutes =
        LongVector.coded(new int[] {0, 7, 2}, 600, 60, 7, null, 3, VectorArena.HEAP);
    LongVector later =
        Objects.requireNonNull(CodeArithmetic.add(minutes, LongVector.constant(5, 3)));

    assertThat(later.codes()).isSameAs(minutes.codes());
    assertThat(later.values()).containsExactly(605, 1025, 725);
  }

  @Property(tries = 20_000)
  void everyResultIsExactAndWithinItsFrame(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    LongVector a = coded(random);
    LongVector b = coded(random);
    check(CodeArithmetic.add(a, b), row -> at(a, row).add(at(b, row)));
    check(CodeArithmetic.subtract(a, b), row -> at(a, row).subtract(at(b, row)));
    check(CodeArithmetic.multiply(a, b), row -> at(a, row).multiply(at(b, row)));
    long divisor = random.nextBoolean() ? magnitude(random, 63) : a.step() * magnitude(random, 12);
    for (RoundingRule rule : RoundingRule.values()) {
      check(
          CodeArithmetic.divide(a, divisor, rule),
          row -> at(a, row).divide(BigDecimal.valueOf(divisor), 0, rule.mode));
    }
    check(
        CodeArithmetic.modulo(a, divisor),
        row -> BigDecimal.valueOf(Math.floorMod(a.get(row), divisor)));
    check(CodeFrame.narrow(LongVector.of(a.values())), row -> at(a, row));
    check(
        (LongVector) Vector.concat(List.of(a, b)),
        row -> row < ROWS ? at(a, row) : at(b, row - ROWS));
  }

  @Property(tries = 20_000)
  void wideValuesAndAConstantGiveExactResultsOrNone(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    LongVector coded = coded(random);
    LongVector a =
        LongVector.bounded(coded.values(), coded.min(), coded.max(), null, ROWS, VectorArena.HEAP);
    LongVector b =
        LongVector.constant(
            Math.max(1, magnitude(random, 63)) * (random.nextInt(4) == 0 ? -1 : 1), ROWS);
    check((LongVector) Int64Arithmetic.add(b, a).orElse(null), row -> at(a, row).add(at(b, row)));
    check(
        (LongVector) Int64Arithmetic.multiply(a, b).orElse(null),
        row -> at(a, row).multiply(at(b, row)));
    check((LongVector) Int64Arithmetic.remainder(a, b), row -> at(a, row).remainder(at(b, row)));
  }

  @Example
  void everyPowerOfTwoIsAsStrictMathHasIt() {
    for (int exponent = -1074; exponent < 1024; exponent++) {
      assertThat(CheckedDoubleMath.power(2, exponent)).isEqualTo(StrictMath.pow(2, exponent));
    }
  }

  private static void check(@Nullable LongVector result, IntFunction<BigDecimal> expected) {
    for (int row = 0; result != null && row < result.size(); row++) {
      assertThat(result.get(row))
          .isEqualTo(expected.apply(row).longValueExact())
          .isBetween(result.min(), result.max());
      if (result.codes() != null) {
        assertThat(result.codes()[row]).isBetween(0, result.maxCode());
      }
    }
  }

  private static BigDecimal at(LongVector vector, int row) {
    return BigDecimal.valueOf(vector.get(row));
  }

  private static LongVector coded(SplittableRandom random) {
    int maxCode = (int) magnitude(random, 31);
    long step =
        Math.max(
            1,
            magnitude(
                random,
                random.nextBoolean() ? 4 : Math.min(63, Long.numberOfLeadingZeros(maxCode))));
    long base = magnitude(random, 63) ^ (random.nextBoolean() ? 0 : -1);
    int[] codes = new int[ROWS];
    Arrays.setAll(
        codes,
        _ ->
            random.nextBoolean()
                ? maxCode * random.nextInt(2)
                : (int) random.nextLong(maxCode + 1L));
    return LongVector.coded(
        codes,
        Math.min(base, Long.MAX_VALUE - step * maxCode),
        step,
        maxCode,
        null,
        ROWS,
        VectorArena.HEAP);
  }

  private static long magnitude(SplittableRandom random, int mostBits) {
    long ones = (1L << Math.min(mostBits, random.nextInt(mostBits + 6))) - 1;
    return random.nextBoolean() ? ones : ones & random.nextLong();
  }
}
