package io.stowage.storage.external;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.error.SqlState;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.storage.fixture.FileStoreFixture;
import io.stowage.storage.fixture.RandomRowGenerator;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DelimitedTextReaderTest {
  private static final TextFileDialect CSV = TextFileDialect.Csv.standard(false);
  private static final List<DataType> TYPES = List.of(DataType.INTEGER, DataType.TEXT);

  @Test
  void onlyAnUnquotedEmptyCellIsNull() {
    assertThat(read(CSV, TYPES, "1,\n,\"\"\r\n\"3\",\"a,\"\"b\"\"\nc\"\n 4 , é"))
        .containsExactly("1|NULL", "NULL|", "3|a,\"b\"\nc", "4| é");
  }

  @Test
  void anEmptyLineIsARowAndABackslashDotEndsTheData() {
    assertThat(read(CSV, List.of(DataType.TEXT), "a\n\n\"\\.\"\n\\.\nb\n"))
        .containsExactly("a", "NULL", "\\.");
  }

  @Test
  void aQuoteCountsAnywhereInACell() {
    assertThat(read(CSV, TYPES, "1,a\"b,c\"d\n2,\"a\" b\n3, \"\"\n"))
        .containsExactly("1|ab,cd", "2|a b", "3| ");
  }

  @Test
  void anEscapeCountsOnlyWithinQuotesAndBeforeAQuoteOrItself() {
    TextFileDialect dialect =
        new TextFileDialect.Csv(',', '"', '\\', "", false, Set.of(), Set.of());
    assertThat(read(dialect, TYPES, "1,\"a\\\"b\\\\\"\n2,a\\\\b\n3,\"\\n\"\"\"\n"))
        .containsExactly("1|a\"b\\", "2|a\\\\b", "3|\\n");
  }

  @Test
  void aCellMayBeLongerThanTheBuffer() {
    String text = "é".repeat(100_000);
    assertThat(read(CSV, TYPES, "1,%s\n2,\"%s\"".formatted(text, text)))
        .containsExactly("1|" + text, "2|" + text);
  }

  @Test
  void followsCopysOptions() {
    TextFileDialect dialect =
        new TextFileDialect.Csv(';', '\'', '\'', "none", true, Set.of("f1"), Set.of("f0"));
    assertThat(read(dialect, TYPES, "n;name\n'none';none\n2;'a;b'\n"))
        .containsExactly("NULL|none", "2|a;b");
  }

  @Test
  void readsCopysTextFormat() {
    assertThat(
            read(
                new TextFileDialect.Escaped('\t', "\\N", false),
                TYPES,
                "1\t\\N\n\\N\t\\\\N\r\n3\ta\\tb\\\t\\101\\x42$\n4\t\n\\.\n"))
        .containsExactly("1|NULL", "NULL|\\N", "3|a\tb\tAB$", "4|");
  }

  @Test
  void errorsNameTheLine() {
    String start = "1,\"two\nlines\"\n";
    assertRefused(
        start + "x,a\n", SqlState.INVALID_TEXT_REPRESENTATION, "COPY t, line 3, column f0");
    assertRefused(
        start + "2\n", SqlState.BAD_COPY_FILE_FORMAT, "line 3: missing data for column \"f1\"");
    assertRefused(start + "2,a,b\n", SqlState.BAD_COPY_FILE_FORMAT, "line 3: extra data");
    assertRefused(start + "2,\"a\nb", SqlState.BAD_COPY_FILE_FORMAT, "line 3");
    assertRefused(start + "2,a\0\n", SqlState.CHARACTER_NOT_IN_REPERTOIRE, "line 3, column f1");
  }

  @Test
  void theFirstErrorInTheInputIsTheOneReported() {
    assertRefused("1,a\n2,\0\nx,b\n3\n", SqlState.CHARACTER_NOT_IN_REPERTOIRE, "line 2, column f1");
    assertRefused(
        "1,a\n".repeat(5000) + "x,b\n3\n", SqlState.INVALID_TEXT_REPRESENTATION, "line 5001");
  }

  @Test
  void refusesBytesThatAreNotUtf8() {
    assertThatThrownBy(() -> read(CSV, TYPES, "1,a\n2,é\n".getBytes(StandardCharsets.ISO_8859_1)))
        .hasMessageContaining("line 2, column f1: invalid byte sequence");
  }

  private static void assertRefused(String input, SqlState state, String message) {
    assertThatThrownBy(() -> read(CSV, TYPES, input))
        .hasMessageContaining(message)
        .hasFieldOrPropertyWithValue("state", state);
  }

  private static List<String> read(TextFileDialect dialect, List<DataType> types, String input) {
    return read(dialect, types, input.getBytes(StandardCharsets.UTF_8));
  }

  private static List<String> read(TextFileDialect dialect, List<DataType> types, byte[] input) {
    try (DelimitedTextReader rows =
        DelimitedTextReader.of(
            "COPY t", new ByteArrayInputStream(input), dialect, RandomRowGenerator.fields(types))) {
      return FileStoreFixture.drain(rows::next, types).stream()
          .map(
              row ->
                  IntStream.range(0, row.size())
                      .mapToObj(
                          c ->
                              row.get(c).equals(Value.NULL)
                                  ? "NULL"
                                  : ValueTextFormat.format(types.get(c), row.get(c)))
                      .collect(Collectors.joining("|")))
          .toList();
    }
  }

  @Test
  void anEndMarkWithinALineOfTextIsRefused() {
    TextFileDialect text = new TextFileDialect.Escaped('\t', "\\N", false);
    for (String input : List.of("a\n\\.b\n", "a\nb\\.\nc\n")) {
      assertThatThrownBy(() -> read(text, List.of(DataType.TEXT), input))
          .hasMessageContaining("line 2: the end-of-copy marker");
    }
    assertThat(read(text, List.of(DataType.TEXT), "a\\\\.\n")).containsExactly("a\\.");
  }
}
