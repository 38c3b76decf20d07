package io.stowage.storage.external;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The shortcuts for common spellings must agree with the patterns. */
class CsvSpellingTest {
  @Test
  void decimalCommas() {
    assertAgree(
        CsvNumberSpelling::ofCommaFraction,
        CsvNumberSpelling::of,
        "0,00",
        "-000,000",
        "0000,0",
        "00,");
  }

  @Test
  void paddedDates() {
    assertAgree(
        CsvDateSpelling::ofPaddedDate,
        CsvDateSpelling::of,
        "10.00.2020",
        "00/10/2020",
        "00-00-0000");
  }

  /** Each sample has some of its characters changed at random. */
  private static void assertAgree(
      Function<String, Optional<CsvSpelling>> shortcut,
      Function<String, Optional<CsvSpelling>> pattern,
      String... samples) {
    Random random = new Random(1);
    String others = "0112233456789,.-/ e";
    int taken = 0;
    for (int round = 0; round < 20_000; round++) {
      char[] letters = samples[round % samples.length].toCharArray();
      for (int changes = random.nextInt(5); changes > 0; changes--) {
        letters[random.nextInt(letters.length)] = others.charAt(random.nextInt(others.length()));
      }
      String text = new String(letters);
      if (shortcut.apply(text).isPresent()) {
        assertThat(shortcut.apply(text)).as(text).isEqualTo(pattern.apply(text));
        taken++;
      }
    }
    assertThat(taken).isGreaterThan(200);
  }
}
