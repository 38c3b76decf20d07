package io.stowage.columns.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.columns.hash.RowHashes;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.RandomVectors;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class BlockCodecTest {
  @Property(tries = 400)
  void decodesWhatItEncoded(@ForAll long seed, @ForAll boolean sorted, @ForAll CodingLevel level) {
    RandomVectors samples = new RandomVectors(seed);
    List<DataType> types = samples.types(4);
    List<List<Value>> rows =
        new ArrayList<>(samples.rows(types, samples.pick(List.of(0, 1, 2, 33, 100, 600))));
    if (sorted) {
      rows.sort(Comparator.comparing(List::getFirst, Value::compare));
    }
    BlockCodec codec = new BlockCodec(types);
    byte[] block = codec.encode(samples.batch(types, rows), level);
    assertThat(codec.decode(block).toRows(types)).isEqualTo(rows);

    byte[] embedded = new byte[block.length + 20];
    Arrays.fill(embedded, (byte) -1);
    System.arraycopy(block, 0, embedded, 7, block.length);
    assertThat(BlockCodec.rows(embedded, 7)).isEqualTo(rows.size());
    assertThat(codec.decode(embedded, 7, BlockCodec.length(embedded, 7)).toRows(types))
        .isEqualTo(rows);
  }

  @Property(tries = 400)
  void anyDamageIsAnError(@ForAll long seed) {
    RandomVectors samples = new RandomVectors(seed);
    List<DataType> types = samples.types(3);
    BlockCodec codec = new BlockCodec(types);
    byte[] block = codec.encode(samples.batch(types, samples.rows(types, 50)));
    byte[] cut = Arrays.copyOf(block, samples.below(block.length));
    block[samples.below(block.length)] ^= (byte) (1 + samples.below(255));
    assertThatThrownBy(() -> codec.decode(cut)).hasMessageContaining("damaged");
    assertThatThrownBy(() -> codec.decode(block)).hasMessageContaining("damaged");
  }

  @Property(tries = 2000)
  void aForgedBlockIsRefusedOrSafeToRead(@ForAll long seed, @ForAll CodingLevel level) {
    RandomVectors samples = new RandomVectors(seed);
    List<DataType> types = samples.types(2);
    BlockCodec codec = new BlockCodec(types);
    byte[] block =
        codec.encode(
            samples.batch(types, samples.rows(types, samples.pick(List.of(40, 40, 400)))), level);
    int reach = samples.below(2) == 0 ? block.length : Math.min(block.length, 24);
    block[8 + samples.below(reach - 8)] = (byte) samples.below(256);
    CRC32C crc = new CRC32C();
    crc.update(block, 4, block.length - 4);
    ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN).putInt((int) crc.getValue());
    try {
      assertThat(RowHashes.of(codec.decode(block))).hasSize(BlockCodec.rows(block, 0));
    } catch (StowageException refused) {
      assertThat(refused.state()).isEqualTo(SqlState.DATA_CORRUPTED);
    }
  }

  @Test
  void sortedKeysAndRepeatedTextTakeAFewBitsARow() {
    List<DataType> types = List.of(DataType.BIGINT, DataType.TEXT);
    List<List<Value>> rows =
        LongStream.range(0, 4000)
            .<List<Value>>mapToObj(
                i ->
                    List.of(
                        new Value.Whole((1L << 50) + i / 3), new Value.Text("depot " + i * i % 7)))
            .toList();
    assertThat(new BlockCodec(types).encode(Batch.ofRows(types, rows))).hasSizeLessThan(1650);
  }

  /**
   * Columns with divisors, runs, steps, outliers and NULLs, of every width and of lengths that fill
   * no lanes.
   */
  @Property(tries = 3000)
  void decodesNumbersOfEveryShape(@ForAll long seed, @ForAll CodingLevel level) {
    Random random = new Random(seed);
    int rows = 1 + random.nextInt(random.nextInt(8) == 0 ? 6000 : 700);
    long divisor = random.nextBoolean() ? 1 : random.nextLong() >> random.nextInt(64);
    int unusedBits = random.nextInt(64);
    int runLength = 1 + random.nextInt(2) * random.nextInt(9);
    boolean stepping = random.nextBoolean();
    long base = random.nextLong() >> random.nextInt(64);
    long[] values = new long[rows];
    boolean[] nulls = new boolean[rows];
    int nullPercent = List.of(0, 0, 1, 8, 50, 99, 100).get(random.nextInt(7));
    for (int row = 0; row < rows; row++) {
      long previous = row == 0 ? base : values[row - 1];
      long fresh = (stepping ? previous : base) + (random.nextLong() >>> unusedBits) * divisor;
      values[row] = random.nextInt(runLength) == 0 ? fresh : previous;
      nulls[row] = random.nextInt(100) < nullPercent;
    }
    if (random.nextInt(3) == 0) {
      values[random.nextInt(rows)] += random.nextLong() >> random.nextInt(64);
    }
    List<DataType> types = List.of(DataType.BIGINT);
    Batch batch = Batch.of(rows, new LongVector(values, nulls, rows));
    BlockCodec codec = new BlockCodec(types);
    assertThat(codec.decode(codec.encode(batch, level)).toRows(types))
        .isEqualTo(batch.toRows(types));
  }

  @Test
  void wholeSecondsRunsAndHexadecimalIdsTakeOnlyTheBitsThatVary() {
    Random random = new Random(1);
    int rows = 4001;
    assertThat(
            bitsPerRow(
                DataType.BIGINT, rows, _ -> new Value.Whole(random.nextInt(1 << 16) * 1_000_000L)))
        .isLessThan(17);
    assertThat(
            bitsPerRow(
                DataType.BIGINT,
                rows,
                row -> new Value.Whole(new Random(row / 8 * 7919L).nextLong() >>> 32)))
        .isLessThan(6);
    assertThat(
            bitsPerRow(
                DataType.TEXT,
                rows,
                _ -> new Value.Text("%015x".formatted(random.nextLong() >>> 4))))
        .isLessThan(61);
    assertThat(
            bitsPerRow(
                DataType.TEXT,
                rows,
                _ -> new Value.Text("%08x-%08X".formatted(random.nextInt(), random.nextInt()))))
        .isLessThan(69);
  }

  /** Also checks that the values come back. */
  private static double bitsPerRow(DataType type, int rows, IntFunction<Value> valueOfRow) {
    List<DataType> types = List.of(type);
    List<List<Value>> values =
        IntStream.range(0, rows).mapToObj(row -> List.of(valueOfRow.apply(row))).toList();
    BlockCodec codec = new BlockCodec(types);
    byte[] block = codec.encode(Batch.ofRows(types, values));
    assertThat(codec.decode(block).toRows(types)).isEqualTo(values);
    return 8.0 * block.length / rows;
  }

  @Test
  void rowsWithoutColumnsAreCounted() {
    BlockCodec codec = new BlockCodec(List.of());
    assertThat(codec.decode(codec.encode(Batch.of(123))).rows()).isEqualTo(123);
  }
}
