package io.stowage.coordinator.external;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.storage.external.FolderMarkers;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An option is obeyed, and what has two readings keeps its text or is refused. */
class CsvTwoReadingsTest extends CsvFilesTestBase {
  private static final String CITIES = "city,parcels,kg\nLeeds,1,10\nYork,2,20\nHull,4,40\n";
  private static final String DECLARED = "id BIGINT, kg NUMERIC(8, 3)";

  @Test
  void aLateValueMeetsTheTestOfTheSample() throws IOException {
    for (String delimiter : List.of(";", "\t", "|", ",")) {
      String text = ("id;kg\n" + "1;8\n".repeat(9000) + "0;\"1,250\"\n").replace(";", delimiter);
      assertThat(read(text, "columns", DECLARED)).contains("line 9002", "decimal => ','");
      assertThat(read(text, "columns", DECLARED, "decimal", ",")).endsWith("0|1.250");
    }
    assertThat(read("id;kg\n" + "1;8\n".repeat(9000) + "0;1.250\n", "columns", DECLARED))
        .contains("line 9002");
  }

  @Test
  void soDoesALateFileWithAnotherDelimiter() throws IOException {
    for (int day = 0; day < 100; day++) {
      write("%03d.csv".formatted(day), day == 98 ? "id;kg\n98;1,250\n" : "id,kg\n1,1.5\n");
    }
    assertThat(readFolder("columns", DECLARED)).contains("098.csv, line 2", "decimal => ','");
  }

  @Test
  void theOrderOfDatesIsObeyed() throws IOException {
    assertThat(read("d\n03.04.2026\n03.25.2026\n", "date_order", "mdy"))
        .endsWith("2026-03-04\n2026-03-25");
    assertThat(read("d\n03.25.2026\n", "date_order", "dmy")).contains("line 2", "date_order");
    assertThat(read("d\n26-Mar-04\n", "date_order", "ymd")).endsWith("2026-03-04");
    assertThat(read("d\n26-Mar-04\n", "date_order", "ymd", "types", "d date"))
        .endsWith("2026-03-04");
    assertThat(read("d\n04/03/2026\n", "date_order", "dmy", "types", "d date"))
        .endsWith("2026-03-04");
    assertThat(read("d,e\n04/03/2026,15/03/2026\n")).endsWith("04/03/2026|2026-03-15");
  }

  @Test
  void soIsItWithoutSeparatorsOrPadding() throws IOException {
    for (String pair :
        List.of(
            "dmy 040326",
            "mdy 030426",
            "ymd 260304",
            "dmy 04032026",
            "mdy 03042026",
            "dmy 20260304",
            "dmy 040326T00:00",
            "dmy 4-Mar-26")) {
      assertThat(
              read(
                  "d\n" + pair.substring(4),
                  "types",
                  "d timestamp",
                  "date_order",
                  pair.substring(0, 3)))
          .as(pair)
          .endsWith("\n2026-03-04 00:00:00");
    }
    assertThat(read("d\n140326\n", "types", "d date")).contains("line 2", "date_order => 'ymd'");
    assertThat(read("d\n140326\n", "types", "d date", "date_order", "mdy")).contains("line 2");
    assertThat(read("d\n20260304\n", "types", "d date")).endsWith("2026-03-04");
    assertThat(read("d\n140326\n", "date_order", "dmy")).isEqualTo("d BIGINT\n140326");
    assertThat(read("d\n4-Mar-26\n14-Mar-26\n", "date_order", "ymd"))
        .endsWith("2004-03-26\n2014-03-26");
    assertThat(read("d\n4-Mar-26\n14-Mar-26\n")).endsWith("2026-03-04\n2026-03-14");
  }

  @Test
  void decimalCommasBetweenCommasPutOtherColumnsInDoubt() throws IOException {
    for (String price : List.of("1.234,50", "3,50")) {
      String text = "item,n,price\na,1.250,\"%s\"\n".formatted(price);
      assertThat(read(text, "columns", "n")).isEqualTo("n TEXT\n1.250");
      assertThat(read(text, "columns", "n numeric")).contains("line 2, column n", "decimal => ','");
      assertThat(read(text, "columns", "n", "decimal", ",")).endsWith("\n1250");
      assertThat(read(text, "types", "price text")).endsWith("a|1.250|" + price);
    }
  }

  @Test
  void aRowThatEqualsTheHeaderIsNotLost() throws IOException {
    assertThat(read("A,B\nB,A\nA,B\nA,A\n", "header", "true")).endsWith("B|A\nA|B\nA|A");
    assertThat(read("home,away\naway,home\nhome,away\n")).endsWith("away|home\nhome|away");
    assertThat(read("A,B\nC,D\nA,B\n")).contains("line 3", "header => false, skip => 1");
    assertThat(read("A,B\nC,D\nA,B\n", "header", "false", "skip", "1")).endsWith("C|D\nA|B");
    assertThat(read("x,y\n1,5\nx,y\n2,7\n")).endsWith("1|5\n2|7");
  }

  @Test
  void aFirstRowWithACodeIsNoHeader() throws IOException {
    String text = "Name,House\nAnn,B12\n" + "Bob,42\n".repeat(20);
    assertThat(read(text, "types", "house text")).hasLineCount(22);
    assertThat(read(text, "columns", "name text, house text")).hasLineCount(22);
    assertThat(read(text + "Cy,C7\n".repeat(20))).hasLineCount(42);
    assertThat(read("city,Leeds\ncity,kg\na,9\nb,120\n", "columns", "city, kg"))
        .contains("skip => 1");
  }

  @Test
  void aFirstLineOfTextIsAHeaderWithANotice() throws IOException {
    assertThat(read("Ann,Leeds\nBob,York\n")).isEqualTo("Ann TEXT|Leeds TEXT\nBob|York");
    assertThat(notices()).contains("header => false");
    assertThat(notices("header", "true")).isEmpty();
    assertThat(read("Ann,Leeds\nBob,York\n", "header", "false")).endsWith("Ann|Leeds\nBob|York");
    assertThat(read("Ann,ann@example.com\nBob,bob@example.com\n"))
        .contains("line 1", "header => false");
  }

  @Test
  void aHeaderIsNotTakenForATitle() throws IOException {
    String series = ",zip\nLeeds,LS1\nDresden,01067\nBerlin,10115\nParis,75001\n";
    assertThat(read(series).lines()).hasSize(5);
    assertThat(read(series, "header", "true").lines()).hasSize(5);
    String bars = "article\nshirt|XL\nshoe|42\nshoe|43\nhat|58\n";
    assertThat(read(bars)).contains("line 1", "skip => 1", "delimiter => ','");
    assertThat(read(bars, "header", "true")).contains("line 1", "delimiter => ','");
    assertThat(read(bars, "delimiter", ",").lines()).hasSize(5);
    assertThat(read("Weights\n\n" + CITIES, "header", "true")).contains("line 1", "skip => 2");
  }

  @Test
  void norATitleForTheHeader() throws IOException {
    for (String title :
        List.of("Exported by,Ann\n\n", "Exported by,Ann\n", "By,Ann\nOn,2026-03-04\n\n")) {
      String text = title + "city,kg\nLeeds,9\nYork,120\n";
      String lines = Long.toString(title.lines().count());
      assertThat(read(text)).contains("skip => " + lines);
      assertThat(read(text, "skip", lines)).isEqualTo("city TEXT|kg BIGINT\nLeeds|9\nYork|120");
    }
    assertThat(read("Staff, March\n\nname,city\nAnn,Leeds\n")).contains("line 3", "skip => 2");
    assertThat(read("k,v\nname,Ann\nage,30\nkg,70\n", "skip", "0").lines()).hasSize(4);
  }

  @Test
  void theDelimiterOfWhatCopyWroteIsFound() throws IOException {
    String part = "part-aaaaaaaaaaaa-00000-0000%s.csv";
    for (char delimiter : ";\t|".toCharArray()) {
      String text = "id;name;kg\n1;a, b;1.250\n".replace(';', delimiter);
      String marked = part.formatted(FolderMarkers.markOf(delimiter));
      write(marked, text);
      assertThat(readAt(folder.resolve(marked)))
          .isEqualTo("id BIGINT|name TEXT|kg DECIMAL\n1|a, b|1.250");
      write(part.formatted(""), text);
      assertThat(readAt(folder.resolve(part.formatted("")))).contains("line 1", "delimiter => ");
    }
  }

  @Test
  void aBackupBesideItsFileDoesNotDoubleTheRows() throws IOException {
    for (String ending : List.of("~", ".tmp", ".bak", ".old", "_backup", ".before-fix.2")) {
      String below = "with" + ending;
      write(below + "/a.csv", CITIES);
      write(below + "/a.csv" + ending, CITIES);
      assertThat(readAt(folder.resolve(below))).startsWith("22023").contains("a.csv" + ending);
      assertThat(readAt(folder.resolve(below + "/a.csv" + ending))).hasLineCount(4);
    }
    write("rotated/a.csv", CITIES);
    write("rotated/a.csv.1", CITIES.replace("Leeds", "Bath"));
    assertThat(readAt(folder.resolve("rotated"))).hasLineCount(7);
  }

  @Test
  void aHeaderWithOneMoreQuoteAboveNumbersIsNoRow() throws IOException {
    String joined = "depot name,kg\nHAM,9\n%s\nBRE,10\n";
    assertThat(read(joined.formatted("\"depot name\",\"kg\""))).endsWith("HAM|9\nBRE|10");
    assertThat(read(joined.formatted("\"depot name\",kg")))
        .contains("line 3", "it may be a row, or repeat the header");
  }

  @Test
  void aRowThatCopyCannotSetApartFromItsHeaderIsNotDropped() throws IOException {
    String header = "\"name, first\",\"city, land\"\n";
    assertThat(read(header + "ann,HAM\n" + header, "header", "true"))
        .endsWith("ann|HAM\nname, first|city, land");
    assertThat(read(header + "ann,HAM\n" + header, "header", "false", "skip", "1"))
        .endsWith("ann|HAM\nname, first|city, land");
  }
}
