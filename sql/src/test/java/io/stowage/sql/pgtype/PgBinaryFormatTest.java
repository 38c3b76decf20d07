package io.stowage.sql.pgtype;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.error.SqlState;
import java.nio.ByteBuffer;
import java.util.HexFormat;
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

  private static String toText(PgBaseType type, String hex) {
    ByteBuffer bytes = ByteBuffer.wrap(HexFormat.of().parseHex(hex));
    return UTF_8.decode(PgBinaryFormat.toText(type.type(), bytes)).toString();
  }
}
