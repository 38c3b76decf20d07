package io.stowage.columns.text;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FastValueParserTest {
  private static final List<DataType> TYPES =
      List.of(
          DataType.BOOLEAN,
          DataType.SMALLINT,
          DataType.INTEGER,
          DataType.BIGINT,
          DataType.DOUBLE,
          DataType.decimal(4, 2),
          DataType.decimal(18, 0),
          DataType.decimal(18, 18),
          DataType.decimal(38, 10),
          DataType.decimal(38, 30),
          DataType.DATE,
          DataType.TIMESTAMP);
  private static final List<String> SEEDS =
      List.of(
          "t",
          "true",
          "false",
          "0",
          "-0.0",
          "32767",
          "-2147483648",
          "99.99",
          "999999999999999999",
          "9007199254740993",
          "0.000123456789012345",
          "2024-02-29",
          "0001-01-01",
          "1900-02-28",
          "2023-12-31 23:59:59",
          "2023-06-30T10:00:00.123456");
  private static final String CHARACTERS = "0123456789012345-+.: Te";

  /** Each text is a good one with a few characters changed, added or removed. */
  @Test
  void theFastPathAgreesWithTheGeneralParser() {
    Random random = new Random(1);
    Set<DataType.Kind> read = EnumSet.noneOf(DataType.Kind.class);
    for (int i = 0; i < 200_000; i++) {
      StringBuilder text = new StringBuilder(SEEDS.get(random.nextInt(SEEDS.size())));
      for (int changes = random.nextInt(4); changes > 0; changes--) {
        int at = random.nextInt(text.length() + 1);
        int character = random.nextInt(CHARACTERS.length());
        text.replace(
            at,
            at + Math.min(1, random.nextInt(4)),
            CHARACTERS.substring(character, character + Math.min(1, random.nextInt(4))));
      }
      byte[] bytes = text.toString().getBytes(StandardCharsets.UTF_8);
      for (DataType type : TYPES) {
        long usual = FastValueParser.read(type, bytes, 0, bytes.length);
        if (usual != FastValueParser.NOT_PARSED) {
          read.add(type.kind());
          assertThat(usual)
              .as("%s as %s", text, type)
              .isEqualTo(bitsOf(ValueTextFormat.parse(type, text.toString())));
        }
      }
    }
    assertThat(read).containsAll(TYPES.stream().map(DataType::kind).toList());
  }

  private static long bitsOf(Value value) {
    return value instanceof Value.Real(double real)
        ? Double.doubleToRawLongBits(real)
        : value instanceof Value.Exact(BigDecimal exact)
            ? exact.unscaledValue().longValueExact()
            : ((Value.Whole) value).value();
  }
}
