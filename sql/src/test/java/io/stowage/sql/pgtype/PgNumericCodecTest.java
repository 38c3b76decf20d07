package io.stowage.sql.pgtype;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.util.ByteConverter;

final class PgNumericCodecTest {
  @Property
  void agreesWithTheDriver(
      @ForAll BigInteger digits,
      @ForAll @IntRange(max = 12) int zeros,
      @ForAll @IntRange(max = 2000) int scale) {
    BigDecimal value = new BigDecimal(digits.multiply(BigInteger.TEN.pow(zeros)), scale);
    assertThat(ByteConverter.numeric(PgNumericCodec.encode(value.toPlainString())))
        .isEqualTo(value);
    assertThat(PgNumericCodec.decode(ByteBuffer.wrap(ByteConverter.numeric(value))))
        .contains(new Value.Exact(value));
  }

  @ParameterizedTest
  @ValueSource(strings = {"NaN", "Infinity", "-Infinity"})
  void carriesWhatIsNotFinite(String text) {
    byte[] bytes = PgNumericCodec.encode(text);

    assertThat(ByteConverter.numeric(bytes)).isEqualTo(Double.valueOf(text));
    assertThat(PgNumericCodec.decode(ByteBuffer.wrap(bytes)))
        .contains(new Value.Real(Double.parseDouble(text)));
  }
}
