package io.stowage.coordinator.external;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.columns.vector.Batch;
import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalSplit;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A line of the right shape is a row, whatever its numbers add up to, and spaces are data. */
class CsvRowsOfRightShapeTest extends CsvFilesTestBase {
  private static final String CITIES = "city,parcels,kg\nLeeds,1,10\nYork,2,20\nHull,4,40\n";

  @Test
  void aRowWithTheSumsOfOthersIsARow() throws IOException {
    for (String label : List.of("Tokat", "Toplam", "Total Oil", "")) {
      assertThat(read(CITIES + label + ",7,70\n")).endsWith("|7|70");
      assertThat(notices()).isEmpty();
    }
    assertThat(read("city,parcels\nIzmir,5\nBursa,7\nToplam,12\n")).endsWith("Toplam|12");
  }

  @Test
  void noCleanFileOfSmallCountsIsRefused() throws IOException {
    Random random = new Random(1);
    for (int file = 0; file < 500; file++) {
      StringBuilder text = new StringBuilder("depot,late\n");
      int rows = random.nextInt(4, 9);
      for (int row = 0; row < rows; row++) {
        text.append("d%d,%d\n".formatted(row, (int) (3 * random.nextExponential())));
      }
      assertThat(read(text.toString())).as("%s", text).hasLineCount(rows + 1);
    }
  }

  @Test
  void aLastRowThatIsLabelledAsATotalIsRefused() throws IOException {
    for (String row :
        List.of(
            "Total,7,70",
            "SUMME:,7,71",
            "Total 2026,7,70",
            "Total (3 cities),7,70",
            "Total Result,7,70",
            "Total for March,,70",
            "North Total,,70",
            ",Grand Total,70")) {
      assertThat(read(CITIES + row)).contains("line 5", "skip_footer => 1");
      assertThat(read(CITIES + row, "skip_footer", "1")).endsWith("Hull|4|40");
      assertThat(read(CITIES + row, "skip_footer", "0")).hasLineCount(5);
      assertThat(read(CITIES + row + "\nThe end\n", "skip_footer", "1")).contains("footer => 2");
    }
    write("part-aaaaaaaaaaaa-00000-0000.csv", CITIES + "Total,7,70\n");
    assertThat(readAt(folder.resolve("part-aaaaaaaaaaaa-00000-0000.csv"))).endsWith("Total|7|70");
  }

  @Test
  void soItIsBelowManyRowsAndInAFilesLastPart() throws IOException {
    String text = "city,kg\n" + "Leeds,2\n".repeat(3 * Batch.TARGET_ROWS) + "Total,1\n";
    assertThat(read(text)).contains("line " + text.lines().count(), "skip_footer => 1");
    ExternalTable table = open(folder, "columns", "city text, kg int");
    ExternalFile file = filesOf(table).getFirst();
    assertThatThrownBy(() -> rowsOf(table, new ExternalSplit(file, 999, text.length() - 999)))
        .hasMessageContaining("row of totals");
  }

  @Test
  void anyOtherTotalIsARowWithANotice() throws IOException {
    assertThat(read(CITIES + "Total,7,70\nMean,2,23\n")).hasLineCount(6);
    assertThat(notices()).contains("line 5 is labelled as a total");
  }

  @Test
  void spacesAreData() throws IOException {
    String padded = "id,city\n1,Leeds \n2,Leeds\n3, York\n";
    assertThat(read(padded)).endsWith("1|Leeds \n2|Leeds\n3| York");
    assertThat(notices()).contains("trim => true");
    assertThat(read(padded, "trim", "true")).endsWith("1|Leeds\n2|Leeds\n3|York");
  }

  @Test
  void aSpreadsheetsLineOfOnlyDelimitersIsPassedOverWithANotice() throws IOException {
    String text = CITIES + ",,\n";
    for (String saved :
        new String[] {text.replace("\n", "\r\n"), "\uFEFF" + text, "Cities,,\n,,\n" + text}) {
      assertThat(read(saved)).endsWith("Hull|4|40");
      assertThat(notices()).contains("empty_rows => true");
    }
  }

  @Test
  void aLineOfOnlyDelimitersIsARowInAFileThatCopyMayHaveWritten() throws IOException {
    assertThat(read("id,note\n,\n1,a\n,\n2,b\n,\n"))
        .isEqualTo("id BIGINT|note TEXT\nNULL|NULL\n1|a\nNULL|NULL\n2|b\nNULL|NULL");
    assertThat(notices()).contains("empty_rows => false");
    assertThat(read("7,2.5\n,\n3,4.5\n")).endsWith("7|2.5\nNULL|NULL\n3|4.5");
    assertThat(read("city,kg\nHull,1\nYork,2\nTotal,3\n" + ",\n".repeat(10_000)))
        .contains("line 4", "skip_footer => 1");
  }

  @Test
  void aLineOfSpacesBetweenDelimitersIsARow() throws IOException {
    assertThat(read("id,note\n1,a\n, \n  \n2,b\n")).endsWith("1|a\nNULL| \n2|b");
    assertThat(read("id, note\n1, a\n , \n2, b\n")).endsWith("1|a\n2|b");
  }

  @Test
  void aFirstLineWithMarkersAboveNumbersMayBeARow() throws IOException {
    assertThat(read("Leeds,NA,NA\nYork,2,4\nHull,3,5\n")).contains("line 1", "header => false");
    assertThat(read("game,NA,EU\nGo,2,4\n")).startsWith("game TEXT|NA BIGINT|EU BIGINT");
  }

  @Test
  void aFirstLineThatCountsIsNoHeaderWithoutAWord() throws IOException {
    String text = "ann,1,2,3,4,5,6\nbob,2,5,17,22,38,40\n";
    assertThat(read(text)).hasLineCount(2);
    assertThat(notices()).contains("header => false");
    write("part-aaaaaaaaaaaa-00000-0000.csv", text);
    assertThat(readAt(folder.resolve("part-aaaaaaaaaaaa-00000-0000.csv"))).startsWith("22P04");
  }
}
