package io.stowage.coordinator.copyin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class TextCopyInputSplitterTest {
  /** Cuts after every record, alike whether it sees the input at once or a byte at a time. */
  private static List<String> cut(String options, String input) {
    List<String> records = cut(options, input, 1);
    assertThat(cut(options, input, input.length())).isEqualTo(records);
    return records;
  }

  private static List<String> cut(String options, String input, int step) {
    var copy = (SqlStatement.CopyIn) StatementParser.parseOne("COPY t FROM STDIN " + options);
    TextCopyInputSplitter cutter = new TextCopyInputSplitter(copy.options(), 1);
    for (int at = 0; at < input.length(); at += step) {
      cutter.scan(input.substring(at, at + step).getBytes(StandardCharsets.UTF_8));
    }
    return cutter.finish().stream()
        .map(
            part ->
                part.firstLine()
                    + ":"
                    + input.substring((int) part.offset(), (int) part.offset() + part.length()))
        .toList();
  }

  @Test
  void csvIsNeverCutInsideQuotes() {
    assertThat(cut("(FORMAT csv, HEADER)", "\"h\n\"\n\"a\"\"\n\"\r\nb\\\nc"))
        .containsExactly("3:\"a\"\"\n\"\r\n", "5:b\\\n", "6:c");
  }

  @Test
  void anEscapedQuoteClosesNothing() {
    assertThat(cut("(FORMAT csv, ESCAPE '\\')", "\"a\\\"\n\\\\\"\nb\\\nc"))
        .containsExactly("1:\"a\\\"\n\\\\\"\n", "3:b\\\n", "4:c");
  }

  @Test
  void textIsNeverCutAfterABackslashAndStopsAtItsEndMark() {
    assertThat(cut("", "a\\\nb\n\"\\\\\n\\.\nc\n"))
        .containsExactly("1:a\\\nb\n", "3:\"\\\\\n", "4:\\.\n");
  }

  @Test
  void aRecordMayEndInACarriageReturnAlone() {
    assertThat(
            cut(
                "(FORMAT csv)",
                "a long first record\r\"and a long\rsecond\"\rthird\\.\r\\.\rno more"))
        .containsExactly(
            "1:a long first record\r", "2:\"and a long\rsecond\"\r", "3:third\\.\r", "4:\\.\r");
  }

  @Test
  void aLongRecordThatDoesNotFitBeginsTheNextRange() {
    var copy = (SqlStatement.CopyIn) StatementParser.parseOne("COPY t FROM STDIN");
    var cutter = new TextCopyInputSplitter(copy.options(), 4_000_000);
    cutter.scan(
        ("x".repeat(2_999_999) + "\n").repeat(2).concat("y\n").getBytes(StandardCharsets.UTF_8));
    assertThat(cutter.finish())
        .containsExactly(
            new CopyInputSplitter.InputRange(0, 3_000_000, 1),
            new CopyInputSplitter.InputRange(3_000_000, 3_000_002, 2));
  }

  @Test
  void aHeaderAloneIsNoRecord() {
    assertThat(cut("(FORMAT csv, HEADER)", "h")).isEmpty();
  }

  @Test
  void aStrayCarriageReturnAmongLineFeedsIsRefused() {
    for (String input : List.of("one\ntwo\rand a half\n", "one\rand a half\ntwo\n")) {
      assertThatThrownBy(() -> cut("", input)).hasMessageContaining("line 2: a carriage return");
    }
  }

  @Test
  void theLineOfTheLongestByteaIsTaken() {
    var copy = (SqlStatement.CopyIn) StatementParser.parseOne("COPY t FROM STDIN");
    TextCopyInputSplitter cutter = new TextCopyInputSplitter(copy.options(), 1);
    cutter.scan(("1\t\\\\x" + "00".repeat(16 << 20)).getBytes(StandardCharsets.UTF_8));
    assertThat(cutter.finish()).hasSize(1);
  }
}
