package io.stowage.storage.external;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.SqlState;
import io.stowage.model.type.DataType;
import io.stowage.storage.fixture.RandomRowGenerator;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class BinaryCopyInputReaderTest {
  @Test
  void refusesValuesThatTheirTypesCannotHave() {
    assertOutOfRange(DataType.BOOLEAN, LongVector.of(0, 2, 1));
    assertOutOfRange(DataType.SMALLINT, LongVector.of(5, -32_769, 1));
    assertOutOfRange(DataType.INTEGER, LongVector.of(5, 1L << 31));
    assertOutOfRange(DataType.decimal(4, 2), NumericVector.of(LongVector.of(9999, 10_000), 2));
    assertOutOfRange(
        DataType.decimal(20, 0),
        NumericVector.of(new Int128Vector(new long[] {0, 6}, new long[2], null, 2), 0));
    assertOutOfRange(DataType.DATE, LongVector.of(0, Integer.MIN_VALUE));
    assertOutOfRange(DataType.DATE, LongVector.of(0, Long.MAX_VALUE));
    assertOutOfRange(DataType.TIMESTAMP, LongVector.of(Long.MIN_VALUE, 0));
    byte[] split = "é".getBytes(StandardCharsets.UTF_8);
    assertRefused(
        DataType.TEXT,
        block(DataType.TEXT, TextVector.flat(split, new int[] {0, 1, 2}, null, 2)),
        SqlState.CHARACTER_NOT_IN_REPERTOIRE);
  }

  @Test
  void refusesEveryTruncation() {
    byte[] block = block(DataType.BIGINT, LongVector.of(Long.MIN_VALUE, Long.MAX_VALUE));
    assertThat(rows(DataType.BIGINT, block).batches().mapToInt(Batch::rows)).containsExactly(2);
    for (int length = 1; length < block.length; length++) {
      assertRefused(DataType.BIGINT, Arrays.copyOf(block, length), SqlState.BAD_COPY_FILE_FORMAT);
    }
  }

  private static void assertOutOfRange(DataType type, Vector column) {
    assertRefused(type, block(type, column), SqlState.NUMERIC_VALUE_OUT_OF_RANGE);
  }

  private static void assertRefused(DataType type, byte[] block, SqlState state) {
    assertThatThrownBy(() -> rows(type, block).next()).hasFieldOrPropertyWithValue("state", state);
  }

  private static byte[] block(DataType type, Vector column) {
    return new BlockCodec(List.of(type)).encode(Batch.of(column.size(), column));
  }

  private static BinaryCopyInputReader rows(DataType type, byte[] bytes) {
    return new BinaryCopyInputReader(bytes, RandomRowGenerator.fields(List.of(type)));
  }
}
