package io.stowage.coordinator.external;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalSplit;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Options and errors count the rows and lines that the file has. */
class CsvRowCountingTest extends CsvFilesTestBase {
  private static final String SKIP = "skip_after_header";
  private static final String ROWS = "1,7.5\n5,2.5\n";
  private static final String TABLE = "id BIGINT|kg DECIMAL\n1|7.5\n5|2.5";

  @Test
  void anEmptyRowIsSkippedIfItIsARow() throws IOException {
    String text = "id,kg\n,\nno,kg\n" + ROWS;
    assertThat(read(text, SKIP, "2", "empty_rows", "true")).isEqualTo(TABLE);
    assertThat(read(text, SKIP, "1", "empty_rows", "false")).isEqualTo(TABLE);
    assertThat(read(text, SKIP, "1")).isEqualTo(TABLE);
    assertThat(read("id,kg\n\"\",\"\"\n" + ROWS, SKIP, "1")).isEqualTo(TABLE);
    assertThat(read("id,kg\n\n\"n\no\",kg\n" + ROWS, SKIP, "1")).isEqualTo(TABLE);
    assertThat(read("id\n\n1\n5\n", SKIP, "1")).isEqualTo("id BIGINT\n1\n5");
  }

  @Test
  void anyNumberOfRowsCanBeSkipped() throws IOException {
    String text = "id,kg\n" + "8,0.5\n".repeat(20_000) + ROWS;
    assertThat(read(text + "9\n", SKIP, "20000")).contains("line 20004");
    assertThat(read(text, SKIP, "30000")).hasLineCount(1);
    assertThat(read(text, SKIP, "20000")).isEqualTo(TABLE);
    ExternalTable table = open(folder, SKIP, "20000");
    ExternalFile file = filesOf(table).getFirst();
    assertThatThrownBy(() -> rowsOf(table, new ExternalSplit(file, 600, 600)))
        .hasMessageContaining("was split before its first row");
  }

  @Test
  void aHeaderMayHaveNoNames() throws IOException {
    String unnamed = "column1 BIGINT|column2 DECIMAL\n1|7.5\n5|2.5";
    assertThat(read("\"\",\"\"\n" + ROWS + "\"\",\"\"\n", "header", "true"))
        .isEqualTo(unnamed + "\nNULL|NULL");
    assertThat(read(",\n" + ROWS, "header", "true")).isEqualTo(unnamed);
    assertThat(read("\"\"\nAnn\nBob\n", "header", "true")).isEqualTo("column1 TEXT\nAnn\nBob");
    assertThat(read(",\nid,kg\n" + ROWS, "header", "true")).isEqualTo(TABLE);
    String words = ",\nAnn,Leeds\nBob,York\n";
    assertThat(read(words, "header", "true")).contains("line 1", "empty_rows => false");
    assertThat(read(words, "header", "true", "empty_rows", "true")).hasLineCount(3);
    assertThat(read(words, "header", "true", "empty_rows", "false")).hasLineCount(2);
  }

  @Test
  void linesThatEndWithCarriageReturnsAreCountedAlike() throws IOException {
    String text = "id,note\n1,a\n2,b\n\n\n3,\"c\nd\"\n4,e\n5,f\n6\n";
    assertThat(read(text)).contains("line 10:");
    assertThat(read(text.replace("\n", "\r"))).contains("line 10:");
    assertThat(read(text.replace("\n", "\r\r\n"))).contains("line 10:");
  }
}
