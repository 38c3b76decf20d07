package io.stowage.model.layout;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyHashTest {
  /** Stored tables depend on these words. They come from a separate implementation. */
  @ParameterizedTest
  @CsvSource({
    "'', 0000000000000000",
    "'né', C9485A4DAB851218",
    "'shipment', B0F6BD2DBEFAC854",
    "'shipment né', D38870A77D55CAB0",
  })
  void textHashesTheSameAtAnyOffset(String text, String word) {
    for (int before = 0; before < 10; before++) {
      byte[] buffer = ("#".repeat(before) + text + "#").getBytes(UTF_8);
      assertThat(KeyHash.word(buffer, before, buffer.length - 1))
          .isEqualTo(Long.parseUnsignedLong(word, 16));
    }
  }
}
