package io.stowage.coordinator.copyin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.sql.pgtype.PgBinaryFormat;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PgTupleTranscoderTest {
  private static final String HEADER = HexFormat.of().formatHex(PgBinaryFormat.copyHeader());
  private static final String ROWS =
      "0002" + "0000000400000007" + "0000000361095c" + "0002" + "ffffffff" + "00000000";

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 100})
  void theInputMayBeCutAnywhere(int piece) {
    assertThat(lines(HEADER + ROWS + "ffff", piece)).isEqualTo("7\ta\\t\\\\\n\\N\t\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"00", "0001ffffffff", "00027fffffff", "0002fffffffe", "ffff00"})
  void badRowsAreRefused(String rest) {
    assertThatThrownBy(() -> lines(HEADER + ROWS + rest, 5))
        .isInstanceOf(StowageException.class)
        .hasMessageStartingWith("row 3: ");
  }

  private static String lines(String hex, int piece) {
    var tuples =
        new PgTupleTranscoder(
            List.of(new Field("n", DataType.INTEGER), new Field("t", DataType.TEXT)));
    byte[] input = HexFormat.of().parseHex(hex);
    var out = new ByteArrayOutputStream();
    for (int at = 0; at < input.length; at += piece) {
      out.writeBytes(
          tuples.lines(Arrays.copyOfRange(input, at, Math.min(input.length, at + piece))));
    }
    tuples.finish();
    return out.toString(StandardCharsets.UTF_8);
  }
}
