package io.stowage.protocol.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CopyToLineFormatterTest {
  private static final String LONG = "größer than one word";

  @Test
  void csvQuotesOnlyWhatWouldBeMisread() {
    var csv = new ResultRowFormat.Lines(true, ';', '"', '\\', "-", List.of(1));
    assertThat(line(csv, LONG + "\t,\\", "", "-", "", LONG + ";", "\r", LONG + "\"\\", "\\."))
        .isEqualTo(
            LONG + "\t,\\;\"\";\"-\";;\"" + LONG + ";\";\"\r\";\"" + LONG + "\\\"\\\\\";\\.\n");
    assertThat(line(new ResultRowFormat.Lines(true, ',', '"', '"', "", List.of()), "\\."))
        .isEqualTo("\"\\.\"\n");
  }

  @Test
  void textEscapesControlsBackslashesAndTheDelimiter() {
    var text = new ResultRowFormat.Lines(false, '|', '"', '"', "\\N", List.of());
    assertThat(line(text, LONG + "|\1\"", "\b\t\n\013\f\r\\".repeat(9)))
        .isEqualTo(LONG + "\\|\1\"|" + "\\b\\t\\n\\v\\f\\r\\\\".repeat(9) + "\n");
  }

  private static String line(ResultRowFormat.Lines form, String... values) {
    EncodedResultRows row =
        EncodedResultRows.of(
            1, Stream.of(values).map(value -> value.getBytes(StandardCharsets.UTF_8)).toList());
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    CopyToLineFormatter.of(row, values.length, form).forEach(out::write);
    return out.toString(StandardCharsets.UTF_8);
  }
}
