package io.stowage.coordinator.copyin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.vector.Batch;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.pgtype.PgBinaryFormat;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PgTupleTranscoderTest {
  private static final String HEADER = HexFormat.of().formatHex(PgBinaryFormat.copyHeader());
  private static final String ROWS =
      "0002" + "0000000400000007" + "0000000361095c" + "0002" + "ffffffff" + "00000000";

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 100})
  void theInputMayBeCutAnywhere(int piece) {
    Batch rows =
        new BlockCodec(List.of(DataType.INTEGER, DataType.TEXT))
            .decode(blocks(HEADER + ROWS + "ffff", piece));
    assertThat(
            IntStream.range(0, rows.rows())
                .mapToObj(
                    row ->
                        List.of(
                            rows.column(0).value(row, DataType.INTEGER),
                            rows.column(1).value(row, DataType.TEXT))))
        .containsExactly(
            List.of(new Value.Whole(7), new Value.Text("a\t\\")),
            List.of(Value.NULL, new Value.Text("")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"00", "0001ffffffff", "00027fffffff", "0002fffffffe", "ffff00"})
  void badRowsAreRefused(String rest) {
    assertThatThrownBy(() -> blocks(HEADER + ROWS + rest, 5))
        .isInstanceOf(StowageException.class)
        .hasMessageStartingWith("row 3: ");
  }

  private static byte[] blocks(String hex, int piece) {
    var tuples =
        new PgTupleTranscoder(
            List.of(new Field("n", DataType.INTEGER), new Field("t", DataType.TEXT)));
    byte[] input = HexFormat.of().parseHex(hex);
    var out = new ByteArrayOutputStream();
    for (int at = 0; at < input.length; at += piece) {
      out.writeBytes(
          tuples.blocks(Arrays.copyOfRange(input, at, Math.min(input.length, at + piece))));
    }
    out.writeBytes(tuples.finish());
    return out.toByteArray();
  }
}
