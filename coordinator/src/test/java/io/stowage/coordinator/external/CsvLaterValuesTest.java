package io.stowage.coordinator.external;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalSplit;
import io.stowage.storage.external.ExternalFileSummary;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A value that would have kept its column TEXT is an error beyond the sample. */
class CsvLaterValuesTest extends CsvFilesTestBase {
  private static final String PART_OF_COPY = "part-aaaaaaaaaaaa-00000-0000.csv";

  @Test
  void aLaterDateThatIsInDoubtIsAnError() throws IOException {
    for (String date : List.of("9/24/55", "10.13.16")) {
      writeLarge("a.csv", "9/24/2026", date);
      assertThatThrownBy(this::lastRow).hasMessageContainingAll(date, "date_order");
    }
    assertThat(lastRow("date_order", "mdy")).isEqualTo("last|2016-10-13");
    writeLarge("a.csv", "9/24/2026", "9/25/26");
    assertThat(lastRow()).isEqualTo("last|2026-09-25");
  }

  @Test
  void aTextThatCopyWroteIsNoMarker() throws IOException {
    write(PART_OF_COPY, "id,gate\n1,7\n2,NA\n3,8\n");
    assertThat(readFolder()).isEqualTo("id BIGINT|gate TEXT\n1|7\n2|NA\n3|8");
    assertThat(readFolder("null", "NA")).isEqualTo("id BIGINT|gate BIGINT\n1|7\n2|NULL\n3|8");
    assertThat(readFolder("types", "gate bigint")).endsWith("2|NULL\n3|8");
    writeLarge(PART_OF_COPY, "7", "NA");
    assertThatThrownBy(this::lastRow).hasMessageContaining("\"NA\" is no BIGINT");
  }

  private void writeLarge(String name, String usual, String last) throws IOException {
    String row = "x".repeat(500) + "," + usual + "\n";
    int rows = (int) (2 * ExternalFileSummary.SAMPLE_BYTES / row.length());
    write(name, "note,value\n" + row.repeat(rows) + "last," + last + "\n");
  }

  private String lastRow(String... options) throws IOException {
    ExternalTable table = open(folder, options);
    ExternalFile file = filesOf(table).getFirst();
    return rowsOf(table, new ExternalSplit(file, file.object().size() - 999, 999)).getLast();
  }
}
