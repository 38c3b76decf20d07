package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Lines that are set aside, and numbers that may be dates. */
class CsvBadLinesTest extends ExternalFilesTestBase {
  private static final List<String> BAD =
      List.of("7,heavy,\"a, b\"", "8,1.5", "9,1.5,\"x\" y", "10,1.5,a,b", "eleven,heavy,c");

  private void writeDirtyFile() throws IOException {
    List<String> lines = new ArrayList<>(Collections.nCopies(20_000, "1,0.5,ok"));
    lines.addFirst("id,kg,note");
    for (int i = 0; i < BAD.size(); i++) {
      lines.add(i < 3 ? 3 + 2 * i : 4000 * i, BAD.get(i));
    }
    write("a.csv", String.join("\r\n", lines));
  }

  @Test
  void theSameLinesAreLeftOutWhicheverColumnsAreRead() throws IOException {
    writeDirtyFile();
    String from = " FROM read_csv('@/a.csv', max_bad_lines => 5)";
    assertThat(run("SELECT count(*)" + from)).isEqualTo("20000");
    assertThat(run("SELECT sum(kg), max(note), sum(id)" + from)).isEqualTo("10000.0|ok|20000");
    assertThat(error("SELECT sum(id)" + from.replace("=> 5", "=> 4")))
        .contains("line 16001", "max_bad_lines => 4");
    assertThat(error("SELECT sum(id) FROM read_csv('@/a.csv')")).startsWith("22P04");
  }

  @Test
  void eachIsGivenAsItWasWithItsReason() throws IOException {
    writeDirtyFile();
    String from = " FROM read_csv('@/a.csv', bad_lines => true) ORDER BY line";
    assertThat(run("SELECT text" + from).lines()).containsExactlyElementsOf(BAD);
    assertThat(run("SELECT line, left(reason, 15)" + from).lines())
        .containsExactly(
            "4|column kg: \"hea",
            "6|it has 2 values",
            "8|a quoted value ",
            "12001|it has 4 values",
            "16001|column id: \"ele");
  }

  @Test
  void aQuoteThatSwallowsLinesIsNotSetAside() throws IOException {
    write("a.csv", "id,note\n" + "1,a\n".repeat(200) + "2,\"open\n3,b\n4,c\n");
    assertThat(error("SELECT * FROM read_csv('@/a.csv', max_bad_lines => 9)"))
        .contains("line 202", "never closed");
  }

  @Test
  void moreBadLinesThanABatchHolds() throws IOException {
    write("a.csv", "id,note\n" + "1,a\n".repeat(200) + "2\n".repeat(30_000) + "3,b\n");
    assertThat(run("SELECT count(*) FROM read_csv('@/a.csv', max_bad_lines => 30000)"))
        .isEqualTo("201");
    assertThat(run("SELECT count(*) FROM read_csv('@/a.csv', bad_lines => true)"))
        .isEqualTo("30000");
  }

  @Test
  void aSpreadsheetsDayNumbersAreNotTakenForNumbers() throws IOException {
    write("a.csv", "zip,shipped\n46085,46085\n50667,46096.75\n");
    assertThat(error("SELECT * FROM read_csv('@/a.csv')"))
        .contains("46085 in line 2", "types => '\"shipped\" DATE'");
    assertThat(run("SELECT * FROM read_csv('@/a.csv', types => 'shipped DATE')"))
        .isEqualTo("46085|2026-03-04\n50667|2026-03-15");
    assertThat(run("SELECT max(shipped) FROM read_csv('@/a.csv', types => 'shipped TIMESTAMP')"))
        .isEqualTo("2026-03-15 18:00:00");
  }
}
