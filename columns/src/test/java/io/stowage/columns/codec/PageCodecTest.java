package io.stowage.columns.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.RandomVectors;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PageCodecTest {
  private static final int ROWS = Batch.TARGET_ROWS;

  @Property(tries = 500)
  void theBytesDependOnTheValuesAlone(@ForAll long seed, @ForAll CodingLevel level) {
    RandomVectors samples = new RandomVectors(seed);
    DataType type = samples.types(1).getFirst();
    List<Value> values = samples.values(type, samples.pick(List.of(1, 30, 300)));
    assertThat(PageCodec.encode(samples.vector(type, values), level, null))
        .isEqualTo(PageCodec.encode(samples.vector(type, values), level, null));
  }

  @Property(tries = 500)
  void codesOfAnyFrameGiveTheBytesOfTheirValues(@ForAll long seed, @ForAll CodingLevel level) {
    Random random = new Random(seed);
    int rows = 1 + random.nextInt(1500);
    int least = random.nextInt(2) * random.nextInt(1000);
    int factor = 1 + random.nextInt(2) * random.nextInt(12);
    int span = 1 << random.nextInt(24);
    int rarity = 1 + random.nextInt(2) * random.nextInt(200);
    int nullPercent = List.of(0, 5, 60).get(random.nextInt(3));
    int[] codes = new int[rows];
    boolean[] nulls = new boolean[rows];
    for (int row = 0; row < rows; row++) {
      nulls[row] = random.nextInt(100) < nullPercent;
      int value = least + factor * (random.nextInt(rarity) == 0 ? random.nextInt(span) : 0);
      codes[row] = nulls[row] ? random.nextInt(1 << 30) : value;
    }
    LongVector coded =
        LongVector.coded(
            codes,
            random.nextLong() >> 2,
            1 + random.nextInt(1000),
            1 << 30,
            nulls,
            rows,
            VectorArena.HEAP);
    LongVector wide =
        LongVector.generate(rows, row -> nulls[row] ? -1 : coded.get(row)).withNulls(nulls);
    assertThat(PageCodec.encode(coded, level, null)).isEqualTo(PageCodec.encode(wide, level, null));
  }

  @Property(tries = 500)
  void textOfFewDifferentBytesComesBack(@ForAll long seed, @ForAll CodingLevel level) {
    Random random = new Random(seed);
    int rows = 1 + random.nextInt(400);
    int length = 1 + random.nextInt(80);
    int first = random.nextInt(90);
    int symbols = 1 + random.nextInt(17);
    int split = random.nextInt(symbols);
    int gap = random.nextInt(60);
    int slope = random.nextInt(2);
    byte[] bytes = new byte[rows * length];
    for (int i = 0; i < bytes.length; i++) {
      int code = random.nextInt(symbols);
      bytes[i] = (byte) (first + i % length * slope % 30 + code + (code >= split ? gap : 0));
    }
    if (random.nextBoolean()) {
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    }
    TextVector text =
        TextVector.flat(
            bytes, IntStream.rangeClosed(0, rows).map(row -> row * length).toArray(), null, rows);
    List<DataType> types = List.of(DataType.BYTEA);
    BlockCodec codec = new BlockCodec(types);
    assertThat(codec.decode(codec.encode(Batch.of(rows, text), level)).toRows(types))
        .isEqualTo(Batch.of(rows, text).toRows(types));
  }

  @Property(tries = 500)
  void anyNumbersCanBePredictedFromAnyOthers(@ForAll long seed, @ForAll Prediction.Method method) {
    RandomVectors samples = new RandomVectors(seed);
    List<DataType> numeric = List.of(DataType.BIGINT, DataType.decimal(38, 4), NumericType.PLAIN);
    DataType type = samples.pick(numeric);
    DataType sourceType = samples.pick(numeric);
    int rows = samples.pick(List.of(1, 30, 300));
    List<Value> values = samples.values(type, rows);
    List<Value> source = samples.values(sourceType, rows);
    Prediction prediction = new Prediction(0, method);
    byte[] page =
        PageCodec.encode(
            samples.vector(type, values),
            CodingLevel.PREDICTED,
            prediction.from(samples.vector(sourceType, source)));
    Vector decoded =
        PageCodec.decode(
            ByteBuffer.wrap(page),
            type,
            rows,
            prediction.from(samples.vector(sourceType, source)),
            VectorArena.HEAP);
    assertThat(IntStream.range(0, rows).mapToObj(row -> decoded.value(row, type)))
        .isEqualTo(values);
  }

  /** Steps of nearly 2^31 up and down lie close together, once they have wrapped around. */
  @Test
  void numbersThatJumpBetweenTwoFarEndsComeBack() {
    Random random = new Random(1);
    for (CodingLevel level : CodingLevel.ALL) {
      for (long far : new long[] {Integer.MAX_VALUE, (1L << 40) - 1, Long.MAX_VALUE}) {
        EncodingHistory history = new EncodingHistory();
        for (int noise : new int[] {2, 2, 100, 1 << 20}) {
          LongVector page =
              LongVector.generate(
                  ROWS, row -> row % 2 == 0 ? random.nextInt(noise) : far - random.nextInt(noise));
          assertComesBack(page, level, history);
        }
      }
    }
  }

  @Property(tries = 300)
  void pagesThatDriftFromTheirHistoryComeBack(@ForAll long seed, @ForAll CodingLevel level) {
    Random random = new Random(seed);
    LongSupplier edge =
        () -> ((random.nextLong(3) - 1) << random.nextInt(Long.SIZE)) - random.nextInt(3) / 2;
    long[] terms = LongStream.generate(edge).limit(5).toArray();
    int run = 1 + random.nextInt(2) * random.nextInt(100);
    int rarity = 1 << random.nextInt(13);
    int nullPercent = List.of(0, 0, 5, 60).get(random.nextInt(4));
    EncodingHistory history = new EncodingHistory();
    for (int page = 0; page < 5; page++) {
      boolean[] nulls = new boolean[1 + random.nextInt(ROWS >> random.nextInt(6))];
      long[] values = new long[nulls.length];
      for (int row = 0; row < values.length; row++) {
        nulls[row] = random.nextInt(100) < nullPercent;
        values[row] =
            row % run > 0
                ? values[row - 1]
                : terms[0]
                    + terms[1] * row
                    + terms[2] * (row % 2)
                    + (random.nextInt(rarity) == 0 ? terms[3] : 0)
                    + random.nextLong(1 + (terms[4] & 0xFFFF));
      }
      assertComesBack(new LongVector(values, nulls, values.length), level, history);
      terms[random.nextInt(terms.length)] = edge.getAsLong();
    }
  }

  private static void assertComesBack(LongVector page, CodingLevel level, EncodingHistory history) {
    int rows = page.size();
    byte[] bytes =
        PageCodec.encode(PageValues.of(page, level, VectorArena.HEAP), level, null, history);
    Vector decoded =
        PageCodec.decode(ByteBuffer.wrap(bytes), DataType.BIGINT, rows, null, VectorArena.HEAP);
    List<DataType> types = List.of(DataType.BIGINT);
    assertThat(Batch.of(rows, decoded).toRows(types)).isEqualTo(Batch.of(rows, page).toRows(types));
  }

  @Test
  void anEarlierPagesChoicesAreDroppedWhenTheValuesChange() {
    Random random = new Random(6);
    LongVector rising = LongVector.generate(ROWS, row -> 256L * row + random.nextInt(2));
    LongVector skewed =
        LongVector.generate(ROWS, _ -> random.nextInt(random.nextInt(20) == 0 ? 1 << 20 : 256));
    EncodingHistory history = new EncodingHistory();
    for (LongVector page : List.of(rising, rising, skewed, skewed, rising)) {
      PageValues values = PageValues.of(page, CodingLevel.STANDARD, VectorArena.HEAP);
      assertThat(PageCodec.encode(values, CodingLevel.STANDARD, null, history))
          .isEqualTo(PageCodec.encode(page, CodingLevel.STANDARD, null));
    }
  }

  @Test
  void outliersAndFewDistantValuesCostLittleInATable() {
    Random random = new Random(1);
    long[] few = random.longs(16).toArray();
    assertThat(
            bits(CodingLevel.STANDARD, _ -> random.nextInt(random.nextInt(50) == 0 ? 1 << 24 : 16)))
        .isLessThan(5);
    assertThat(bits(CodingLevel.STANDARD, _ -> few[random.nextInt(few.length)])).isLessThan(4.5);
    assertThat(
            bits(
                CodingLevel.STANDARD, _ -> random.nextInt(100) == 0 ? random.nextInt(1 << 30) : 77))
        .isLessThan(1);
  }

  @Test
  void decimalsInDoublesTakeTheBitsOfTheirDigits() {
    Random random = new Random(2);
    assertThat(
            bits(
                CodingLevel.STANDARD,
                DataType.DOUBLE,
                DoubleVector.generate(
                    ROWS, row -> row == 9 ? Double.NaN : random.nextInt(1 << 16) / 100.0)))
        .isLessThan(17);
    assertThat(
            bits(
                CodingLevel.STANDARD,
                DataType.DOUBLE,
                DoubleVector.generate(
                    ROWS, _ -> random.nextInt(1 << 15) / 100.0 + random.nextInt(1 << 15) / 100.0)))
        .isLessThan(19);
    assertThat(
            bits(
                CodingLevel.STANDARD,
                DataType.REAL,
                DoubleVector.generate(ROWS, _ -> (float) (random.nextInt(1 << 16) / 100.0))))
        .isLessThan(17);
  }

  @Test
  void averagesTakeTheBitsOfTheirSumsAndCounts() {
    Random random = new Random(5);
    List<Value> averages = new ArrayList<>();
    for (int row = 0; row < ROWS; row++) {
      BigDecimal sum = BigDecimal.valueOf(random.nextInt(-2000, 2000));
      averages.add(
          new Value.Exact(
              sum.divide(
                  BigDecimal.valueOf(random.nextInt(1, 64)),
                  row % 9 == 0 ? 20 : 16,
                  RoundingMode.HALF_UP)));
    }
    averages.set(7, new Value.Real(Double.NaN));
    averages.set(8, Value.NULL);
    averages.set(10, new Value.Exact(new BigDecimal("3.1415926535897932")));
    assertThat(bits(CodingLevel.ENTROPY, NumericType.PLAIN, Vector.of(NumericType.PLAIN, averages)))
        .isLessThan(23);
  }

  @Test
  void entropyCodingComesNearTheEntropy() {
    Random random = new Random(3);
    // A geometric distribution of ratio one half has two bits, and one of five values has 2.32.
    assertThat(bits(CodingLevel.ENTROPY, _ -> Long.numberOfLeadingZeros(random.nextLong())))
        .isLessThan(2.15);
    assertThat(bits(CodingLevel.ENTROPY, _ -> random.nextInt(5))).isLessThan(2.45);
  }

  @Test
  void aColumnThatFollowsFromAnotherIsNearlyFree() {
    Random random = new Random(4);
    long[] distances = random.longs(64, 0, 1 << 20).toArray();
    LongVector lane = LongVector.generate(ROWS, _ -> random.nextInt(distances.length));
    LongVector distance = LongVector.generate(ROWS, row -> distances[(int) lane.get(row)]);
    LongVector left = LongVector.generate(ROWS, _ -> random.nextInt(1 << 20));
    LongVector arrived = LongVector.generate(ROWS, row -> left.get(row) + random.nextInt(4));
    assertThat(bits(CodingLevel.PREDICTED, DataType.BIGINT, lane, distance)).isLessThan(7);
    assertThat(bits(CodingLevel.PREDICTED, DataType.BIGINT, left, arrived)).isLessThan(22.5);
  }

  private static double bits(CodingLevel level, IntToLongFunction valueOfRow) {
    return bits(level, DataType.BIGINT, LongVector.generate(ROWS, valueOfRow));
  }

  /** The bits of a row. Also checks that the values come back. */
  private static double bits(CodingLevel level, DataType type, Vector... columns) {
    List<DataType> types = Collections.nCopies(columns.length, type);
    Batch batch = Batch.of(ROWS, columns);
    BlockCodec codec = new BlockCodec(types);
    byte[] block = codec.encode(batch, level);
    assertThat(codec.decode(block).toRows(types)).isEqualTo(batch.toRows(types));
    return 8.0 * block.length / ROWS;
  }
}
