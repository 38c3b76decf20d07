package io.stowage.sql.pgtype;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.error.SqlState;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PgBinaryFormatTest {
  @ParameterizedTest
  @CsvSource({
    "TIME, 00:00:01.5, 000000000016e360",
    "INTERVAL, 1 year -2 days +00:00:01.5, 000000000016e360fffffffe0000000c",
    "JSON, [ 1], 5b20315d",
    "JSONB, [1], 015b315d"
  })
  void valuesHaveTheBytesOfPostgreSql(PgBaseType type, String text, String hex) {
    assertThat(PgBinaryFormat.fromText(type.type(), text.getBytes(UTF_8)))
        .isEqualTo(HexFormat.of().parseHex(hex));
    assertThat(toText(type, hex)).isEqualTo(text);
  }

  @ParameterizedTest
  @CsvSource({
    "TIME, ffffffffffffffff",
    "INTERVAL, 000000000016e360",
    "JSONB, 025b315d",
    "JSONB, ''"
  })
  void otherBytesAreRefused(PgBaseType type, String hex) {
    assertThatThrownBy(() -> toText(type, hex))
        .hasFieldOrPropertyWithValue("state", SqlState.INVALID_BINARY_REPRESENTATION);
  }

  @ParameterizedTest
  @CsvSource({"00000000", "00000002", "ffffffff"})
  void anArrayMustBeNumberedFromOne(String first) {
    Function<String, ByteBuffer> read =
        index ->
            PgBinaryFormat.toText(
                PgBaseType.INT4.type().array(),
                ByteBuffer.wrap(
                    HexFormat.of()
                        .parseHex(
                            "00000001000000000000001700000001" + index + "0000000400000007")));
    assertThat(UTF_8.decode(read.apply("00000001")).toString()).isEqualTo("{7}");
    assertThatThrownBy(() -> read.apply(first))
        .hasFieldOrPropertyWithValue("state", SqlState.FEATURE_NOT_SUPPORTED);
  }

  private static String toText(PgBaseType type, String hex) {
    ByteBuffer bytes = ByteBuffer.wrap(HexFormat.of().parseHex(hex));
    return UTF_8.decode(PgBinaryFormat.toText(type.type(), bytes)).toString();
  }
}
