package io.stowage.coordinator.external;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalSplit;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A file as people save it gives the rows of a clean one, or an error that says what to do. */
class CsvIntakeTest extends CsvFilesTestBase {
  private static final String CLEAN =
      "id,city,kg,sent\n1,Leeds,1249.5,2026-03-04\n2,Porto,7.25,2026-03-15\n3,Ghent,9,2026-04-01\n";
  private static final String ROWS =
      "1|Leeds|1249.5|2026-03-04\n2|Porto|7.25|2026-03-15\n3|Ghent|9|2026-04-01";
  private static final String TABLE = "id BIGINT|city TEXT|kg DECIMAL|sent DATE\n" + ROWS;

  @Test
  void theShapeOfAFileDoesNotMatter() throws IOException {
    for (String text :
        List.of(
            CLEAN,
            "\uFEFF" + CLEAN.replace("\n", "\r\n"),
            CLEAN.replace("\n", "\r\r\n"),
            CLEAN.replace("\n", "\r"),
            CLEAN.replace(',', ';'),
            CLEAN.replace(',', '\t'),
            CLEAN.replace(',', '|'),
            "sep=:\n" + CLEAN.replace(',', ':'),
            CLEAN.replace(",", ", ").replace("Porto", "\"Porto\""),
            CLEAN.replaceAll("[^,\n]+", "\"$0\""),
            CLEAN.replaceAll("[^,\n]+", "\"$0\"").replace(',', ';'),
            CLEAN.replace("\n", ",\n"),
            CLEAN.replaceFirst("\n", ",\n"),
            CLEAN.replace("\n", ",\n").replaceFirst(",\n", "\n"),
            "\n" + CLEAN.replace("\n2", "\n\n  \n2") + "\n\n",
            CLEAN.replace("\n3", "\nid,city,kg,sent\n3"),
            "Weights in March,,,\n,,,\n" + CLEAN,
            "Weights, as of March\n" + CLEAN.replace(',', ';'),
            "# Exported: 2026-05-01\n# By: depot 4\n" + CLEAN,
            "Details,,Values,\n" + CLEAN,
            CLEAN.replace("\n2", "\n,,,\n2").replace("\n", "\r\n"),
            (CLEAN + ",,,\n,,,\n").replace("\n", "\r\n"),
            CLEAN + "\\.\n")) {
      assertThat(read(text)).as(text).isEqualTo(TABLE);
    }
  }

  @Test
  void norDoesTheSpellingOfNumbersAndDates() throws IOException {
    String semicolons = CLEAN.replace(',', ';').replace('.', ',');
    String date = "(\\d{4})-(\\d\\d)-(\\d\\d)";
    for (String text :
        List.of(
            semicolons,
            semicolons.replace("1249", "1.249"),
            semicolons.replace("1249", "1\u00A0249"),
            semicolons.replace("1249", "1 249"),
            CLEAN.replace("1249.5", "\"1,249.5\""),
            CLEAN.replace("1249", "1'249"),
            CLEAN.replace(",9,", ", +9 ,"),
            CLEAN.replaceAll(date, "$3.$2.$1"),
            CLEAN.replaceAll(date, "$3/$2/$1"),
            CLEAN.replaceAll(date, "$2/$3/$1"),
            CLEAN.replaceAll(date, "$3-$2-$1"),
            CLEAN.replaceAll(date, "$1/$2/$3"),
            CLEAN
                .replace("2026-03-04", "4 Mar 2026")
                .replace("2026-03-15", "\"March 15, 2026\"")
                .replace("2026-04-01", "01-APR-26"))) {
      assertThat(read(text)).as(text).isEqualTo(TABLE);
    }
  }

  @Test
  void aDoubtNamesItsLineAndTheOptionThatSettlesIt() throws IOException {
    assertSettled(CLEAN + "Total,,1265.75,\n", 5, "skip_footer", "1");
    assertSettled(CLEAN + ",Total for March,1266,\n", 5, "skip_footer", "1");
    assertThat(read(CLEAN + ",,1266,\n")).endsWith("NULL|NULL|1266|NULL");
    assertThat(read("firm,kg\nAlder,1\nTotal Oil,1\n")).endsWith("Total Oil|1");
    assertSettled(CLEAN + "3 rows\n\n", 5, "skip_footer", "1");
    assertSettled(CLEAN.replaceFirst("\n", "\n,,kg,\n"), 2, "skip_after_header", "1");
    assertThat(read(CLEAN + ",,,\n,,,\n", "empty_rows", "true"))
        .endsWith("NULL|NULL|NULL|NULL\nNULL|NULL|NULL|NULL");
    assertSettled("from,to,by,at\n" + CLEAN, 2, "skip", "1");

    assertThat(read("k,n\na,1.234\n")).endsWith("a|1.234");
    assertThat(read("a;b,c\nd;e,f\n")).contains("line 1", "delimiter => ';'");
    assertThat(read("Staff\nname;city\nAnn;Leeds\nBo;Porto\n")).contains("line 1", "skip => 1");
    assertThat(read("Staff\n\nname;city\nAnn;Leeds\n")).isEqualTo("name TEXT|city TEXT\nAnn|Leeds");
  }

  private void assertSettled(String text, int line, String option, String value)
      throws IOException {
    assertThat(read(text)).contains("a.csv, line " + line, option + " => " + value);
    assertThat(read(text, option, value.replace("'", ""))).isEqualTo(TABLE);
  }

  @Test
  void filesThatWereJoinedLoseTheirOtherHeaders() throws IOException {
    for (String start : List.of("name", "\uFEFFname", "\uFEFF\"name\"")) {
      assertThat(read("%1$s,city\nAnn,Leeds\n%1$s,city\nBo,Porto\n".formatted(start)))
          .isEqualTo("name TEXT|city TEXT\nAnn|Leeds\nBo|Porto");
      assertThat(read("%1$s,kg\nAnn,1\n%1$s,kg\nBo,2\n".formatted(start)))
          .isEqualTo("name TEXT|kg BIGINT\nAnn|1\nBo|2");
      assertThat(notices()).contains("repeat the header");
    }
    assertThat(read("a,b\nc,d\na,b\n")).contains("line 3", "repeat the header");
  }

  @Test
  void aTitleWithACommaIsNoHeaderAboveManyRowsOrAboveCodes() throws IOException {
    for (String table :
        List.of("city,kg\n" + "Leeds,9\n".repeat(100), "city,zip\nBerlin,10115\nDresden,01067\n")) {
      assertThat(read("Depots, March\n\n" + table)).startsWith("22").contains("line", "skip => 2");
    }
  }

  @Test
  void aFileWithAnotherDelimiterDoesNotSettleADecimalMark() throws IOException {
    for (List<String> values : List.of(List.of("1,234", "1.5"), List.of("1.234", "1.5"))) {
      write("a.csv", "id;n\n1;" + values.getFirst());
      write("b.csv", "id,n\n2," + values.getLast());
      assertThat(readFolder()).contains("a.csv, line 2, column n", "decimal => ','");
    }
    write("a.csv", "id;n\n1;1,5");
    write("b.csv", "id,n\n2,\"1,234\"");
    assertThat(readFolder()).contains("b.csv, line 2, column n", "decimal => '.'");
  }

  @Test
  void itSaysWhatItDecided() throws IOException {
    write("a.csv", "id;zip;kg\n1;01067;12,5\n");
    assertThat(open(folder).notes())
        .containsExactly(
            "In a.csv, the delimiter is ';'.",
            "The columns are \"id\" BIGINT, \"zip\" TEXT, \"kg\" DECIMAL.",
            "The column \"zip\" is TEXT, because of values such as \"01067\".",
            "The column \"kg\" has decimal commas.");
  }

  @Test
  void aHeaderIsToldFromARow() throws IOException {
    assertThat(read(CLEAN.substring(CLEAN.indexOf('\n') + 1)))
        .isEqualTo("column1 BIGINT|column2 TEXT|column3 DECIMAL|column4 DATE\n" + ROWS);
    assertThat(read("1;12,5\n2;9,25\n", "columns", "id, kg"))
        .isEqualTo("id BIGINT|kg DECIMAL\n1|12.5\n2|9.25");
    for (String text : List.of("land,2019,2020\nDE,5,6\n", "0,1\n7,9\n", "a,x\nb,x\n")) {
      assertThat(read(text)).contains("line 1", "header => true or header => false");
      assertThat(read(text, "header", "true").lines()).hasSize(2);
    }
    assertThat(read("team,0,1,2,3,4,5\nHawks,7,1,8,2,8,1\n")).startsWith("team TEXT|0 BIGINT");
    assertThat(read("0,1,2,3,4,5\n1,2,3,4,5,6\n")).contains("line 1", "header => false");
    assertThat(read("id,2019,2020\n1,5,6\n")).startsWith("id BIGINT|2019 BIGINT");
    assertThat(read(",name,kg\n0,Ann,5\n")).startsWith("column1 BIGINT|name TEXT|kg BIGINT");
    assertThat(read("ORCID,full name\n")).isEqualTo("ORCID TEXT|full name TEXT");
    assertThat(read("a,b\n1,2,3\n4,5,6\n")).contains("a.csv, line 1");
    assertThat(read("name\nSmith, Ann\nJones, Bo\n")).contains("a.csv, line 1");
    assertThat(read("")).contains("is empty");
  }

  @Test
  void quotesSwallowNoRows() throws IOException {
    String rows = "id BIGINT|item TEXT\n1|pipe 12\" steel\n2|crate\n3|screen 27\"";
    assertThat(read("id,item\n1,pipe 12\" steel\n2,crate\n3,screen 27\"\n")).isEqualTo(rows);
    assertThat(read("id,item\n1,\"pipe 12\\\" steel\"\n2,crate\n3,\"screen 27\\\"\"\n"))
        .isEqualTo(rows);
    assertThat(read("id,path\n1,\"C:\\\"\n2,\"a\"\"b\"\n")).endsWith("1|C:\\\n2|a\"b");
    assertThat(read("id,item\n1,\"Big\" box\n")).contains("line 2", "quote => ''");
    assertThat(read("id,item\n1,\"Big\" box\n", "quote", "")).endsWith("1|\"Big\" box");
    assertThat(read("id,item\n1,\"open\n2,\"shut\"\n")).contains("line 2", "closing quote");
    assertThat(read("id,who,note\n1,a,b\n2,Quay, Ltd,\n3,c,d\n")).contains("line 3", "quotes");
  }

  @Test
  void textStaysText() throws IOException {
    for (String values :
        List.of(
            "10115|75001|80331|01067",
            "+4930123456|+4420123456",
            "123 456 789|987 654 321",
            "192.168.100.200|10.100.200.123|10.0.0.1",
            "1.2.10|1.2.11|2024.1.3",
            "10115|75001|SW1A 1AA",
            "F|F|F|F|M",
            "1001|12E3",
            "12 Main St|4 May Lane",
            " a |NA|n/a",
            "1".repeat(40))) {
      String lines = values.replace('|', '\n');
      assertThat(read("v\n" + lines + "\n")).isEqualTo("v TEXT\n" + lines);
    }
  }

  @Test
  void anEmptyValueIsNullExceptInText() throws IOException {
    assertThat(read("id,kg\n1,9\n2,\"\"\n3,120\n")).endsWith("kg BIGINT\n1|9\n2|NULL\n3|120");
    assertThat(read("id,kg\n1,9\n2,\"\"\n", "types", "kg int")).endsWith("1|9\n2|NULL");
    assertThat(read("a,b,c\n\"\",\"\",\"\"\n", "types", "a uuid, b interval, c text"))
        .endsWith("NULL|NULL|");
  }

  @Test
  void aRepeatedNameGetsASuffix() throws IOException {
    assertThat(read("name,kg,name,name_2,name\na,1,b,c,d\n"))
        .isEqualTo("name TEXT|kg BIGINT|name_3 TEXT|name_2 TEXT|name_4 TEXT\na|1|b|c|d");
    assertThat(notices()).contains("suffix");
  }

  @Test
  void aBadByteIsNamed() throws IOException {
    for (String text : List.of("id,geb\u00FChr\n1,a\n", "id,ort\n1,M\u00FCnster\n")) {
      Files.writeString(folder.resolve("a.csv"), text, Charset.forName("windows-1252"));
      assertThat(readFolder()).contains("0xfc").doesNotContain("0x00");
    }
  }

  @Test
  void timesKeepTheirZones() throws IOException {
    assertThat(
            read(
                "at\n2026-03-04T23:30:00.000Z\n2026-03-04T10:00:00+02:00\n15.03.2026 1:00 PM UTC\n"))
        .isEqualTo(
            "at TIMESTAMPTZ\n2026-03-04 23:30:00+00\n2026-03-04 08:00:00+00\n2026-03-15 13:00:00+00");
  }

  @Test
  void anotherEncodingIsNamedAndNotGuessed() throws IOException {
    for (String encoding : List.of("windows-1252", "UTF-16", "UTF-16LE")) {
      for (String text : List.of("id;geb\u00FChr\n1;a\n", "id;ort\n1;K\u00F6ln\n")) {
        Files.writeString(folder.resolve("a.csv"), text, Charset.forName(encoding));
        assertThat(readFolder()).contains("a.csv", "encoding => ");
        assertThat(readFolder("encoding", encoding))
            .isEqualTo(text.strip().replaceFirst(";(.*)", " BIGINT|$1 TEXT").replace(';', '|'));
      }
    }
    assertThat(read("id\n\u00E9\n", "encoding", "ascii")).contains("line 2, column id", "ASCII");
    assertThat(read("id\n1\n", "encoding", "klingon")).contains("there is no encoding");
  }

  @Test
  void theFilesOfAFolderMayDiffer() throws IOException {
    write("a.csv", "ID,Weight Kg,sent\n1,1.250,04/03/2026\n");
    write("b.csv", "Tuesday\nsent;id;weight_kg\n15/03/2026;2;12,5\n");
    assertThat(readFolder())
        .isEqualTo("id BIGINT|weight_kg DECIMAL|sent DATE\n1|1.250|2026-03-04\n2|12.5|2026-03-15");
    assertThat(readFolder("columns", "\"Id\" int")).isEqualTo("Id INTEGER\n1\n2");
    write("c.csv", "sent\n03/15/2026\n");
    assertThat(readFolder()).contains("sent TEXT", "|04/03/2026", "|15/03/2026");
    write("c.csv", "other\nx\n");
    assertThat(readFolder()).contains("c.csv has the columns [other]");
  }

  @Test
  void aFileThatPlanningDidNotOpenIsHeldToTheSameRules() throws IOException {
    for (int day = 0; day < 100; day++) {
      write("%03d.csv".formatted(day), day == 98 ? "ID;Kg\n98;1\n" : "id,kg\n" + day + ",1\n");
    }
    assertThat(readFolder("columns", "id int, kg int")).contains("\n98|1\n");
    write("098.csv", "98,1\n");
    assertThat(readFolder("columns", "id int, kg int")).contains("098.csv", "header => false");
  }

  @Test
  void theNarrowestTypeSuitsEveryRowOfEveryFile() throws IOException {
    String header = "flag,n,big,x,zip,day,at,,\u00E9\n";
    write("a.csv", header + "true,1,1,1,1234,2024-01-01,2024-01-01,,1\n");
    write(
        "b.csv",
        header + "f,,99999999999999999999,1e3,01234,2024-02-29,2024-01-01 10:00:00,,2023-02-29\n");
    assertThat(readFolder())
        .startsWith(
            "flag BOOLEAN|n BIGINT|big DECIMAL(38,0)|x DOUBLE|zip TEXT|day DATE|at TIMESTAMP|column8 TEXT|\u00E9 TEXT\n");
  }

  @Test
  void foldersAddTypedColumns() throws IOException {
    write("day=2024-01-31/n=7/month=01/v=1.1/st=F/port=a%2Fb+%C3%BC%/x.csv", "id\n1\n");
    write("day=__HIVE_DEFAULT_PARTITION__/n=-8/month=12/v=1.10/st=F/port=/x.csv", "id\n2\n");
    write("_temporary/x.csv", "id\n3\n");
    write("_SUCCESS", "");
    write("empty.csv", "");
    assertThat(readFolder().lines())
        .containsExactly(
            "id BIGINT|day DATE|n BIGINT|month TEXT|v TEXT|st TEXT|port TEXT",
            "1|2024-01-31|7|01|1.1|F|a/b+\u00FC%",
            "2|NULL|-8|12|1.10|F|");
    write("x.csv", "id\n2\n");
    assertThat(readFolder()).contains("name the columns [], but those of");
  }

  @Test
  void aColumnInBothFileAndFolderMustAgree() throws IOException {
    write("id=01/x.csv", "id,n\n1,5\n");
    assertThat(readFolder()).isEqualTo("id BIGINT|n BIGINT\n1|5");
    write("id=02/x.csv", "id,n\n2,5\n3,5\n");
    assertThat(readFolder()).contains("other values than the file's folder");
  }

  @Test
  void whatIsNotCsvIsRefused() throws IOException {
    Map<String, String> refusals =
        Map.of(
            "[{\"a\": 1, \"b\": 2}]", "is JSON",
            "{\"a\": 1}\n{\"a\": 2}\n", "is JSON",
            "[\n  1\n]\n", "is JSON",
            "# scans\n{\"a\": 1, \"b\": 2}\n", "is JSON",
            "```json\n{\"a\": 1, \"b\": 2}\n```\n", "is JSON",
            "<b>\n\"a\" b\n", "closing quote",
            "ORC\n\6\0\0", "is ORC",
            "ARROW1\0\0", "is binary",
            "<rows><row a='1'/></rows>", "only one line",
            "a\n1\n\\.\n2\n", "goes on after");
    for (Map.Entry<String, String> refusal : refusals.entrySet()) {
      assertThat(read(refusal.getKey())).contains(refusal.getValue());
    }
  }

  @Test
  void aFolderWithALogOrAnUnfinishedCopyIsRefused() throws IOException {
    write("day=1/part-aaaaaaaaaaaa-00000-0000.csv", "id\n1\n");
    for (var marker :
        Map.of(
                "day=1/_INCOMPLETE", "has not finished",
                "_delta_log/0.json", "Delta Lake",
                "_spark_metadata/0", "Spark stream")
            .entrySet()) {
      write(marker.getKey(), "x");
      assertThat(readFolder()).contains(marker.getValue());
      assertThat(readAt(folder.resolve("day=1"))).contains(marker.getValue());
      Path written = folder.resolve(marker.getKey());
      Files.delete(written);
      if (!marker.getKey().startsWith("day")) {
        Files.delete(written.getParent());
      }
    }
  }

  @Test
  void whatCopyWroteWithoutAHeaderKeepsItsEmptyRowsAndSpaces() throws IOException {
    assertThat(read(",\n a, b\n,\n,\n", "header", "false"))
        .endsWith("NULL|NULL\n a| b\nNULL|NULL\nNULL|NULL");
    assertThat(read("\n1;2\n", "header", "false", "columns", "v")).isEqualTo("v TEXT\nNULL\n1;2");
    String letter = "a line\n".repeat(20_000);
    assertThat(read("1,\"" + letter + "\"\n", "header", "false")).endsWith("\n1|" + letter);
    assertThat(read("v\n1\n\n2\n")).isEqualTo("v BIGINT\n1\nNULL\n2");
  }

  /** A cut may fail, which has the file read whole, but must never change the rows. */
  @Test
  void anyCutGivesTheRowsOfTheWholeFile() throws IOException {
    Random random = new Random(1);
    List<String> items = List.of("a", "12\" b", "\"c;d\"", "\"e\n7;f;1\n\"", "", "\"g\"\"\"");
    List<String> odd = List.of("\r\n", ";;\r\n", "id;item;kg\r\n", "", "", "");
    int cutsThatHeld = 0;
    for (int round = 0; round < 20; round++) {
      StringBuilder text = new StringBuilder("Title\r\nid;item;kg\r\n");
      for (int row = 0; row < 12; row++) {
        text.append("%d;%s;%d,5\r\n".formatted(row, items.get(random.nextInt(items.size())), row));
        text.append(odd.get(random.nextInt(odd.size())));
      }
      write("a.csv", text.toString());
      ExternalTable table = open(folder, "empty_rows", "false");
      ExternalFile file = filesOf(table).getFirst();
      List<String> whole = rowsOf(table, ExternalSplit.whole(file));
      assertThat(whole).hasSize(12);
      for (int cut = 1; cut < text.length(); cut += 3) {
        List<String> rows = new ArrayList<>();
        try {
          rows.addAll(rowsOf(table, new ExternalSplit(file, 0, cut)));
          rows.addAll(rowsOf(table, new ExternalSplit(file, cut, text.length() - cut)));
        } catch (StowageException e) {
          assertThat(e.state()).isEqualTo(SqlState.FALSE_FILE_CLAIM);
          continue;
        }
        assertThat(rows).isEqualTo(whole);
        cutsThatHeld++;
      }
    }
    assertThat(cutsThatHeld).isGreaterThan(500);
  }
}
