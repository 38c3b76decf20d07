package io.stowage.gateway.type;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.postgresql.util.ByteConverter;

final class PgNumericCodecTest {
  @Property
  void agreesWithTheDriver(
      @ForAll BigInteger digits,
      @ForAll @IntRange(max = 12) int zeros,
      @ForAll @IntRange(max = 38) int scale) {
    BigDecimal value = new BigDecimal(digits.multiply(BigInteger.TEN.pow(zeros)), scale);
    assertThat(ByteConverter.numeric(PgNumericCodec.encode(value))).isEqualTo(value);
    assertThat(PgNumericCodec.decode(ByteBuffer.wrap(ByteConverter.numeric(value))))
        .contains(value);
  }
}
