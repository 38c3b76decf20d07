package io.stowage.coordinator.external;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalSplit;
import io.stowage.storage.external.FolderMarkers;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** An option is obeyed, and what has two readings keeps its text or is refused. */
class CsvTwoReadingsTest extends CsvFilesTestBase {
  private static final String CITIES = "city,parcels,kg\nLeeds,1,10\nYork,2,20\nHull,4,40\n";
  private static final String DECLARED = "id BIGINT, kg NUMERIC(8, 3)";

  @Test
  void theMultiplesOfAnAccidentalSumAreNoFurtherSign() throws IOException {
    assertThat(
            read(
                "load,pallets,price\na,2,39.98\nb,1,19.99\nc,2,39.98\nd,5,99.95\ne,3,59.97\nf,1,19.99\ng,1,19.99\nh,6,119.94\n"))
        .contains("99.95", "59.97")
        .doesNotContain("line");
  }

  @Test
  void aRowWithTheSumsOfOthersIsATotalInAnyLanguage() throws IOException {
    for (String label : List.of("Total 2026", "Overall Total", "Total (3 cities)", "Toplam", "")) {
      assertThat(read(CITIES + label + ",7,70\n")).contains("line 5", "skip_footer => 1");
      assertThat(read(CITIES + label + ",7,70\nMean,2,23\n")).contains("line 5", "skip_footer");
      assertThat(read("city,kg\na,10\nb,20\nc,40\n" + label + ",70\n")).contains("line 5");
      assertThat(read(CITIES.replaceFirst("\n", "\n" + label + ",7,70\n")))
          .contains("line 2", "skip_after_header => 1");
    }
    assertThat(read("city,unit,kg,mean\na,kg,11,2\nb,kg,25,4\nTotal 2026,kg,36,3\n"))
        .contains("line 4");
    assertThat(read("city,kg\na,0.1\nb,0.2\nc,0.3\nAll,0.6000000000000001\n")).contains("line 5");
    assertThat(
            read("city,kg\n" + "a,1\n".repeat(9000) + "a Total,9000\nb,1\n", "columns", "kg int"))
        .contains("line 9002");
    assertThat(read("city,kg\na,5\na Total,5\nb,7\nb,9\nb Total,16\nc,1\n")).contains("line 6");
  }

  @Test
  void soIsANamedTotalOfRoundedFigures() throws IOException {
    assertThat(read("city,kg\na,3.33\nb,3.33\nTotal Result,6.67\n"))
        .contains("line 4", "skip_footer");
    assertThat(read("firm,kg\na,3.33\nb,3.33\nTotal Oil,6.70\n")).endsWith("Total Oil|6.7");
  }

  @Test
  void soIsARoundedTotalWithAnyLabel() throws IOException {
    assertThat(read("city,kg\na,3.33\nb,3.33\n,6.67\n")).contains("line 4", "skip_footer");
    assertThat(read("city,kg\na,3.33\nb,3.33\nc,3.33\nToplam,10.00\n")).contains("line 5");
    assertThat(read("city,kg\na,3.33\nb,3.33\nc,6.67\n")).endsWith("c|6.67");
    assertThat(read("city,kg\na,0.1\nb,0.2\nc,0.4\n,0.8\n")).endsWith("NULL|0.8");
    assertThat(read("x,y\n3.33,3.33\n3.33,3.33\n3.33,3.33\n10.00,10.00\n")).endsWith("10|10");
  }

  @Test
  void soIsASubtotalWithoutALabel() throws IOException {
    assertThat(read("city,kg\na,10\na,20\na,40\n,70\nb,1\nb,2\n")).contains("line 5", "subtotals");
  }

  @Test
  void soIsASumBesideOtherFigures() throws IOException {
    String rows = "city,kg,price,days\na,%d,2.5,7\nb,20,3.5,8\nc,40,4.1,9\n";
    assertThat(read(rows.formatted(10) + ",70,3.37,8\n")).contains("line 5", "skip_footer");
    assertThat(read(rows.formatted(101) + "Toplam,161,4.1,7\n")).contains("line 5", "skip_footer");
    assertThat(read(rows.formatted(10) + ",70,4.1,7\n")).endsWith("NULL|70|4.1|7");
  }

  @Test
  void soIsTheBalanceOfTermsThatNearlyCancel() throws IOException {
    String ledger = "item,amount\na,1000000.10\nb,-999999.95\nc,1.02\n";
    assertThat(read(ledger + ",1.17\n")).contains("line 5", "skip_footer");
    assertThat(read(ledger + ",1.18\n")).endsWith("NULL|1.18");
  }

  @Test
  void theNumberOfTheThirdRowIsNoSum() throws IOException {
    for (String text :
        List.of(
            "id,name,n\n1,Ann,1\n2,Bob,1\n3,Cy,2\n",
            "name,id,n\nAnn,1,1\nBob,2,1\nCy,3,2\n",
            "id,name,n\n10,Ann,101\n20,Bob,22\n30,Cy,123\n",
            "id,name,n,note\n1,Ann,5,x\n2,Bob,2,y\n3,Cy,7,\n",
            "id,name,n,note\n1,Ann,5,x\n2,Bob,2,y\n3,Cy,7,\n4,Di,1,z\n")) {
      assertThat(read(text)).hasLineCount((int) text.lines().count());
    }
    assertThat(read("id,name,n\n1,Ann,5\n2,Bob,2\n3,Total,7\n4,Di,1\n")).contains("line 4");
    assertThat(read("city,n,kg\na,1,5\nb,2,2\n,3,7\n")).contains("line 4");
  }

  @Test
  void sumsByChanceAreRows() throws IOException {
    for (String rows :
        List.of(
            "a,1,10|b,2,20|c,3,30",
            "1,a,x|2,b,y|3,c,",
            "a,x,1|b,y,1|c,z,1|d,w,3|e,v,2",
            "1,Alder,5|2,Birch,9|3,Total Oil,4",
            "a,x,250|b,y,-500|c,z,375|d,w,125|e,v,1")) {
      assertThat(read("p,q,r\n" + rows.replace('|', '\n'))).startsWith("p ");
    }
  }

  @Test
  void aPartOfAFileThatMayHoldItsTotalsHasItReadWhole() throws IOException {
    String rows = "Leeds,2\n".repeat(5000);
    for (String text :
        List.of(
            rows + "Toplam,10000\n",
            "Total,10000\n" + rows,
            rows + "Total,10000\n" + "York,1\n",
            rows + "Toplam,10000\nMean,2\n",
            "a,900\nb,-900\n".repeat(2500) + "c,5\n,5\n")) {
      assertIsReadWhole("city,kg\n" + text);
      assertIsReadWhole("city,kg,rate\n" + text.replace("\n", ",7\n"));
    }
  }

  private void assertIsReadWhole(String text) throws IOException {
    write("a.csv", text);
    ExternalTable table = open(folder, "columns", "city text, kg int");
    ExternalFile file = filesOf(table).getFirst();
    long cut = file.object().size() / 2;
    assertThatThrownBy(
            () -> {
              rowsOf(table, new ExternalSplit(file, 0, cut));
              rowsOf(table, new ExternalSplit(file, cut, file.object().size() - cut));
            })
        .hasMessageContaining("may hold its totals");
    assertThat(readFolder("columns", "city text, kg int")).contains("line ", "totals");
  }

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
  void codesAreNotChanged() throws IOException {
    assertThat(read("v\n1001\n1002\n1003\n1001_2\n")).contains("line 5", "\"1001_2\" is no BIGINT");
    String lists = "id,v\n1,\"103,104,105\"\n2,\"201,202\"\n";
    assertThat(read(lists)).contains("line 2", "decimal => '.'");
    assertThat(read(lists, "decimal", ".")).endsWith("1|103104105\n2|201202");
    assertThat(read("v\n1.2.2019\n")).contains("line 2", "date_order", "TEXT");
    assertThat(read("v\n1.2.2019\n", "date_order", "dmy")).endsWith("2019-02-01");
    assertThat(read("v\n1.2.2019\n", "types", "v date")).endsWith("2019-02-01");
    assertThat(read("id\tkg\tlat\n1\t12,5\t52.123\n")).contains("line 2, column lat");
    assertThat(read("id,sex\n1,F\n2,F\n")).endsWith("TEXT\n1|F\n2|F");
  }

  @Test
  void theOrderOfDatesIsObeyed() throws IOException {
    assertThat(read("d\n03.04.2026\n03.25.2026\n", "date_order", "mdy"))
        .endsWith("2026-03-04\n2026-03-25");
    assertThat(read("d\n03.04.2026\n03.25.2026\n")).contains("line 3", "date_order");
    assertThat(read("d\n26-Mar-04\n", "date_order", "ymd")).endsWith("2026-03-04");
    assertThat(read("d\n26-Mar-04\n", "date_order", "ymd", "types", "d date"))
        .endsWith("2026-03-04");
    assertThat(read("d\n04/03/2026\n", "date_order", "dmy", "types", "d date"))
        .endsWith("2026-03-04");
    assertThat(read("d,e\n04/03/2026,15/03/2026\n")).contains("line 2, column d", "date_order");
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
      assertThat(read(text, "columns", "n")).contains("line 2, column n", "decimal => ','");
      assertThat(read(text, "columns", "price")).contains("line 2, column price");
      assertThat(read(text, "columns", "n", "decimal", ",")).endsWith("\n1250");
      assertThat(read(text, "types", "price text")).endsWith("a|1.25|" + price);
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
          .isEqualTo("id BIGINT|name TEXT|kg DOUBLE\n1|a, b|1.25");
      write(part.formatted(""), text);
      assertThat(readAt(folder.resolve(part.formatted("")))).contains("line 1", "delimiter => ");
    }
  }

  @Test
  void whatLooksCleanIsReadAsClean() throws IOException {
    assertThat(read("Ann,Leeds\nBob,York\n")).isEqualTo("Ann TEXT|Leeds TEXT\nBob|York");
    assertThat(read("Ann,Leeds\nBob,York\n", "header", "false")).endsWith("Ann|Leeds\nBob|York");
    assertThat(read("v\n1.1\n1.10\n")).isEqualTo("v DOUBLE\n1.1\n1.1");
    assertThat(read("v\n1.1\n1.10\n", "types", "v text")).endsWith("1.1\n1.10");
    String padded = "city,harvest\nLeeds ,46085\n";
    assertThat(read(padded)).endsWith("Leeds |46085");
    assertThat(read(padded, "trim", "true", "types", "harvest date")).endsWith("Leeds|2026-03-04");
  }

  @Test
  void aSumThatWandersAmongSmallNumbersIsNoSubtotal() throws IOException {
    List<String> carriers = List.of("DHL", "UPS", "Total Quality Logistics", "FedEx", "DPD");
    for (int seed = 0; seed < 20; seed++) {
      Random random = new Random(new Random(seed).nextLong());
      StringBuilder moves = new StringBuilder("sku,dx,dy\n");
      StringBuilder ledger = new StringBuilder("id,carrier,delta\n");
      for (int id = 1; id <= 2000; id++) {
        moves.append("A%d,%d,%d\n".formatted(id, random.nextInt(-5, 6), random.nextInt(-5, 6)));
        ledger.append(
            "%d,%s,%d\n".formatted(id, carriers.get(random.nextInt(5)), random.nextInt(-20, 21)));
      }
      assertThat(read(moves.toString())).as("seed %d", seed).hasLineCount(2001);
      assertThat(read(ledger.toString())).as("seed %d", seed).hasLineCount(2001);
    }
    for (String label : List.of("Total", "Group total", "")) {
      assertThat(read("k,n\na,9\nb,-4\nc,2\n%1$s,7\nd,5\ne,-3\n%1$s,2\n".formatted(label)))
          .contains("totals");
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
    write("rotated/a.csv.1", CITIES);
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
        .contains("line 3", "it may be a row, or repeat the header");
    assertThat(read(header + "ann,HAM\n" + header, "header", "false", "skip", "1"))
        .endsWith("ann|HAM\nname, first|city, land");
  }
}
