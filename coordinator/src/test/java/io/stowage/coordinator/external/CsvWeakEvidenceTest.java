package io.stowage.coordinator.external;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No value is changed because of one other that may be a slip. */
class CsvWeakEvidenceTest extends CsvFilesTestBase {
  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      value = {"; ! 2,375 ! 1.5", "; ! 2.375 ! 1,5", "| ! 2,375 ! 1.5", "| ! 2.375 ! 1,5"})
  void aStrayMarkDoesNotMultiplyItsColumn(String delimiter, String usual, String stray)
      throws IOException {
    String header = "id%skg\n".formatted(delimiter);
    String rows = "1%s%s\n".formatted(delimiter, usual);
    String slip = "2%s%s\n".formatted(delimiter, stray);

    assertThat(read(header + rows.repeat(9) + slip)).contains("kg TEXT", "1|" + usual);
    assertThat(read(header + rows.repeat(9) + slip, "types", "kg NUMERIC(9, 3)"))
        .contains("line 2", "decimal =>");
    // Here planning sees only the slip.
    assertThat(read(header + slip.repeat(20_000) + rows, "columns", "id INT, kg NUMERIC(9, 3)"))
        .contains("line 20002", "decimal =>");
  }

  @Test
  void aValueWithBothMarksShowsTheThousands() throws IOException {
    assertThat(read("id;kg\n1;2.375\n2;1.200,5\n")).endsWith("1|2375\n2|1200.5");
    assertThat(read("id;kg\n1;2,375\n2;1,200.5\n")).endsWith("1|2375\n2|1200.5");
    assertThat(read("id;kg\n1;2,375\n2;1,5\n")).endsWith("1|2.375\n2|1.5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {",Total,400.00,EUR", "2026-03-04,Total,400.00,", "Summe,3 carriers,400.00,EUR"})
  void aTotalIsRefusedWhateverStandsBesideIt(String last) throws IOException {
    String rows =
        "day,carrier,amount,currency\n2026-03-04,Nordlinie,150.00,EUR\n2026-03-04,Canal Sud,250.00,EUR\n";
    assertThat(read(rows + last)).contains("line 4", "skip_footer => 1");
    assertThat(read(rows + "2026-03-04,Total Oil,400.00,EUR")).hasLineCount(4);
  }

  @Test
  void aValueThatRowsAboveHaveIsNoLabel() throws IOException {
    String rows = "id,brand,amount\n1,Total,40\n2,Esso,41\n";
    assertThat(read(rows + "3,Total,42")).endsWith("3|Total|42");
    assertThat(read("part,item,amount\nEUR,a,10\nUSD,c,5\nEUR,Total,10\nUSD,Total,5"))
        .contains("line 5", "skip_footer => 1");
    assertThat(read("part,item,amount\nNorth,a,10\nNorth,Total,10\nSouth,c,5\nAll,Total,15"))
        .contains("line 5", "skip_footer => 1");
    assertThat(read(rows + ",Total,81")).contains("line 4", "skip_footer => 1");
  }

  @Test
  void aDateThatMayHaveLostItsZeroIsNoDayNumber() throws IOException {
    assertThat(read("id,sent\n1,40326\n2,140326\n", "types", "sent DATE", "date_order", "dmy"))
        .contains("line 2", "lost its first zero");
    assertThat(read("id,sent\n1,46085\n2,140326\n", "types", "sent DATE", "date_order", "dmy"))
        .endsWith("1|2026-03-04\n2|2026-03-14");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "04.03.2026 08:00-12:00",
        "2026-03-04 08:00-12:00",
        "2026-03-04 22:00-06:00",
        "2026-03-04 08:00:00-12:00:00"
      })
  void theEndOfASlotIsNoZone(String slot) throws IOException {
    assertThat(read("id;slot\n1;%s\n".formatted(slot))).contains("slot TEXT").endsWith("1|" + slot);
    assertThat(read("id;at\n1;2026-03-04 08:00:00-05:00\n2;2026-03-04T08:00-05:00\n"))
        .contains("at TIMESTAMPTZ");
  }

  @Test
  void aPaddedNumberIsReadAsAnyOther() throws IOException {
    String rows = "id;euros\n1;7,25\n2;";
    assertThat(read(rows + "0012.50\n", "types", "euros NUMERIC(9, 2)"))
        .contains("line 3", "decimal mark");
    assertThat(read(rows + "-0012,50\n", "types", "euros NUMERIC(9, 2)")).endsWith("2|-12.50");
    assertThat(read(rows + "000,5\n", "types", "euros NUMERIC(9, 2)")).endsWith("2|0.50");
  }
}
