package io.stowage.coordinator.external;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A column with one possible reading gets it. Any other stays TEXT, and a notice says why. */
class CsvColumnReadingsTest extends CsvFilesTestBase {
  @Test
  void aDecimalIsExact() throws IOException {
    assertThat(column("1298.10|1830.55|7")).isEqualTo("DECIMAL|1298.10|1830.55|7");
    assertThat(notices()).isEmpty();
    assertThat(column("2.1|2.10|3.05")).isEqualTo("DECIMAL|2.1|2.10|3.05");
    assertThat(column("1.234,50|3,50")).isEqualTo("DECIMAL|1234.50|3.50");
    assertThat(column("1.5|1.25e-300")).isEqualTo("DOUBLE|1.5|1.25e-300");
    assertThat(column("1.5|NaN")).isEqualTo("DOUBLE|1.5|NaN");
  }

  @Test
  void markersAreNullOnlyAmongNumbersAndDates() throws IOException {
    String text = "land,kg,sent,ok\nNA,2.5,--,true\nDE,NA,2026-03-04,NA\nFR,\\N,#N/A,false\n";
    assertThat(read(text))
        .isEqualTo(
            "land TEXT|kg DECIMAL|sent DATE|ok TEXT\nNA|2.5|NULL|true\nDE|NULL|2026-03-04|NA\nFR|NULL|NULL|false");
    assertThat(notices()).contains("\"kg\" has NULL for markers such as \"NA\"");
    assertThat(read(text, "columns", "land text, kg real")).endsWith("NA|2.5\nDE|NULL\nFR|NULL");
    assertThat(read(text, "columns", "land", "null", "NA")).endsWith("NULL\nDE\nFR");
    assertThat(column("NA|NA")).isEqualTo("TEXT|NA|NA");
  }

  @Test
  void theOneOrderThatSuitsAllDatesIsTaken() throws IOException {
    assertThat(column("11/2/26|9/24/26")).isEqualTo("DATE|2026-11-02|2026-09-24");
    assertThat(notices()).contains("month before the day", "1970 to 2069");
    assertThat(column("9/24/06 13:05")).isEqualTo("TIMESTAMP|2006-09-24 13:05:00");
    assertThat(column("15/03/26|15/03/99")).isEqualTo("DATE|2026-03-15|1999-03-15");
    assertThat(column("4.3.2026|15.10.2026")).isEqualTo("DATE|2026-03-04|2026-10-15");
  }

  @Test
  void aColumnWithAnOddValueStaysText() throws IOException {
    for (String values :
        List.of(
            "1.5|2|about 3",
            "16|3|7|9|16a",
            "1001|1002|1003|1001_2",
            "9|12 kg",
            "$12",
            "7%",
            "2024-01-01|2024-01-02|2023-02-29",
            "2024-01-01 10:00Z|2024-01-01 10:00",
            "2024-01-01 10:00 IST",
            "1|2|3|NA|x")) {
      assertThat(column(values)).isEqualTo("TEXT|" + values);
      assertThat(notices()).contains("is TEXT", values.substring(values.lastIndexOf('|') + 1));
    }
  }

  @Test
  void soDoesOneWithTwoReadingsUntilAnOptionChooses() throws IOException {
    assertChosen("04/03/2026", "date_order", "mdy", "DATE|2026-04-03");
    assertChosen("15/03/26", "date_order", "dmy", "DATE|2026-03-15");
    assertChosen("9/24/55", "date_order", "mdy", "DATE|2055-09-24");
    assertChosen("10.13.16", "date_order", "mdy", "DATE|2016-10-13");
    assertChosen("1.2.2019", "date_order", "dmy", "DATE|2019-02-01");
    assertChosen("03.04.2026|03.25.2026", "date_order", "mdy", "DATE|2026-03-04|2026-03-25");
    assertChosen("1,234|7", "decimal", ".", "BIGINT|1234|7");
    assertChosen("12,5|7", "decimal", ",", "DECIMAL|12.5|7");
    assertChosen("103,104,105|201,202", "decimal", ".", "BIGINT|103104105|201202");
    assertChosen("1.1|1.2|1.10", "decimal", ".", "DECIMAL|1.1|1.2|1.10");
    assertThat(read("k;n\na;1.234\n")).endsWith("n TEXT\na|1.234");
    assertThat(read("id\tkg\tlat\n1\t12,5\t52.123\n")).endsWith("lat TEXT\n1|12.5|52.123");
  }

  @Test
  void aDeclaredTypeIsNeverGivenUp() throws IOException {
    assertThat(column("04/03/2026", "types", "v date")).contains("line 2", "date_order");
    assertThat(column("1|16a", "types", "v int")).contains("line 3", "16a");
  }

  @Test
  void aSpreadsheetsDayIsConvertedOnlyOnRequest() throws IOException {
    assertThat(column("46085")).isEqualTo("BIGINT|46085");
    assertThat(notices()).contains("spreadsheet's dates");
    assertThat(column("46085", "types", "v date")).isEqualTo("DATE|2026-03-04");
    assertThat(read("departed\n46085\nNA\n")).contains("line 2", "types => '\"departed\" DATE'");
  }

  private void assertChosen(String values, String option, String choice, String wanted)
      throws IOException {
    assertThat(column(values)).isEqualTo("TEXT|" + values);
    assertThat(notices()).contains("is TEXT", option);
    assertThat(column(values, option, choice)).isEqualTo(wanted);
  }

  /** The type and the values that a column of these texts gets. */
  private String column(String values, String... options) throws IOException {
    String text =
        Stream.of(values.split("\\|", -1)).collect(Collectors.joining("\"\n\"", "v\n\"", "\"\n"));
    return read(text, options).replaceFirst("^v ", "").replace('\n', '|');
  }
}
