package io.stowage.model.type;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.error.StowageException;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValueTextFormatTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          BOOLEAN   | ' YeS '                          | t
          BOOLEAN   | of                               | f
          SMALLINT  | ' -32768 '                       | -32768
          INTEGER   | +1_000                           | 1000
          INTEGER   | 0xFF                             | 255
          BIGINT    | -9223372036854775808             | -9223372036854775808
          DOUBLE    | -NaN                             | NaN
          DOUBLE    | -inf                             | -Infinity
          DOUBLE    | -0.0                             | -0
          DOUBLE    | 1e14                             | 100000000000000
          DOUBLE    | 1e15                             | 1e+15
          DOUBLE    | .0001                            | 0.0001
          DOUBLE    | 0.00001234                       | 1.234e-05
          DOUBLE    | 4.9e-324                         | 5e-324
          DOUBLE    | 1e23                             | 9.999999999999999e+22
          DECIMAL   | -1.005                           | -1.01
          DECIMAL   | 0.005                            | 0.01
          DECIMAL   | 1e2                              | 100.00
          DECIMAL   | 1e-999999999                     | 0.00
          DATE      | 2024-2-29                        | 2024-02-29
          DATE      | 20240229                         | 2024-02-29
          DATE      | 2024-02-29 +01                   | 2024-02-29
          DATE      | 0044-03-15 BC                    | 0044-03-15 BC
          TIMESTAMP | 2024-02-29                       | 2024-02-29 00:00:00
          TIMESTAMP | 2024-02-29T01:02:03.040Z         | 2024-02-29 01:02:03.04
          TIMESTAMP | 1969-12-31 23:59:59.9999996+05:30 | 1970-01-01 00:00:00
          TIMESTAMP | 2024-02-29 23:59:59.50           | 2024-02-29 23:59:59.5
          TIMESTAMP | 2024-02-29 24:00                 | 2024-03-01 00:00:00
          """)
  void readsAndWrites(DataType.Kind kind, String input, String output) {
    DataType type = typeOf(kind);
    assertThat(ValueTextFormat.format(type, ValueTextFormat.parse(type, input))).isEqualTo(output);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          BOOLEAN   | o                   | 22P02
          SMALLINT  | 32768               | 22003
          INTEGER   | 1.0                 | 22P02
          INTEGER   | ''                  | 22P02
          INTEGER   | ١٢                  | 22P02
          BIGINT    | 9223372036854775808 | 22003
          DOUBLE    | 1e999               | 22003
          DOUBLE    | 1e-999              | 22003
          DOUBLE    | 1d                  | 22P02
          DECIMAL   | 999.995             | 22003
          DECIMAL   | 1e999999999         | 22003
          DECIMAL   | 1..2                | 22P02
          DATE      | 2023-02-29          | 22008
          DATE      | 0000-01-01          | 22008
          DATE      | soon                | 22007
          TIMESTAMP | 2024-01-01 24:00:01 | 22008
          """)
  void refuses(DataType.Kind kind, String input, String code) {
    assertThatThrownBy(() -> ValueTextFormat.parse(typeOf(kind), input))
        .isInstanceOfSatisfying(
            StowageException.class, error -> assertThat(error.state().code()).isEqualTo(code));
  }

  @Property
  void everyDoubleRoundTrips(@ForAll long bits) {
    assertRoundTrips(DataType.DOUBLE, new Value.Real(Double.longBitsToDouble(bits)));
  }

  @Property
  void everyTimestampRoundTrips(@ForAll @LongRange(min = -200_000_000_000_000_000L) long micros) {
    assertRoundTrips(DataType.TIMESTAMP, new Value.Whole(micros));
  }

  private static void assertRoundTrips(DataType type, Value value) {
    assertThat(ValueTextFormat.parse(type, ValueTextFormat.format(type, value))).isEqualTo(value);
  }

  private static DataType typeOf(DataType.Kind kind) {
    return kind == DataType.Kind.DECIMAL ? DataType.decimal(5, 2) : DataType.of(kind);
  }
}
