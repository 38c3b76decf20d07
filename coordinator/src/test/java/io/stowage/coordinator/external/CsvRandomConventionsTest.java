package io.stowage.coordinator.external;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.Batch;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Writes random tables in random conventions. Each gives its rows, or an error or a notice that
 * names an option, and gives its rows once all options are given. {@code -Dseeds=5000} tries more.
 */
class CsvRandomConventionsTest extends CsvFilesTestBase {
  private static final Convention CLEAN = new Convention(",", ".", false, "yyyy-MM-dd", "", "none");

  private record Row(String city, BigDecimal kg, LocalDate sent) {
    @Override
    public String toString() {
      return city + "|" + kg.toPlainString() + "|" + sent;
    }
  }

  private record Convention(
      String delimiter, String decimal, boolean groups, String date, String title, String total) {
    static Convention of(Random random) {
      String decimal = oneOf(random, ".", ",");
      String delimiter = oneOf(random, ",", ";", "\t", "|");
      return new Convention(
          delimiter,
          decimal,
          // Without semicolons, nothing tells the thousands of 1.250 from a clean file's fraction.
          random.nextBoolean() && (decimal.equals(".") || delimiter.equals(";")),
          oneOf(
              random,
              "yyyy-MM-dd",
              "dd/MM/yyyy",
              "MM/dd/yyyy",
              "dd.MM.yyyy",
              "d.M.yyyy",
              "yy/MM/dd",
              "dd-MMM-yy"),
          oneOf(random, "", "", "Weights\n", "Weights\n\n", "Weights;;\n", "By;Ann;today\n\n"),
          oneOf(random, "none", "none", "none", "Total", "Total 2026", "Summe"));
    }

    String write(List<Row> rows) {
      DateTimeFormatter dates = DateTimeFormatter.ofPattern(date, Locale.US);
      StringBuilder text =
          new StringBuilder(title.replace(";", delimiter) + line("city", "kg", "sent"));
      rows.forEach(
          row -> text.append(line(row.city(), number(row.kg()), dates.format(row.sent()))));
      BigDecimal sum = rows.stream().map(Row::kg).reduce(BigDecimal.ZERO, BigDecimal::add);
      return text + (total.equals("none") ? "" : line(total, number(sum), ""));
    }

    private String number(BigDecimal value) {
      String format = "%" + (groups ? "," : "") + "." + value.scale() + "f";
      return String.format(decimal.equals(".") ? Locale.US : Locale.GERMANY, format, value);
    }

    private String line(String... cells) {
      return Stream.of(cells)
          .map(cell -> cell.contains(delimiter) ? '"' + cell + '"' : cell)
          .collect(Collectors.joining(delimiter, "", "\n"));
    }

    List<String> options() {
      return List.of(
          "delimiter",
          delimiter,
          "decimal",
          decimal,
          "date_order",
          date.startsWith("d") ? "dmy" : date.startsWith("M") ? "mdy" : "ymd",
          "skip",
          Long.toString(title.lines().count()),
          "skip_footer",
          total.equals("none") ? "0" : "1");
    }
  }

  @Test
  void aTableGivesItsRowsOrAnErrorThatNamesTheCause() throws IOException {
    int seeds = Integer.getInteger("seeds", 200);
    int loaded = 0;
    for (int seed = 0; seed < seeds; seed++) {
      Random random = new Random(new Random(seed).nextLong());
      // With all columns declared, the sample is one batch.
      boolean isLate = seed % 4 == 0;
      List<Row> rows = table(random, isLate ? Batch.TARGET_ROWS + 9 : random.nextInt(4));
      List<String> options =
          new ArrayList<>(
              isLate ? List.of("columns", "city text, kg numeric, sent date") : List.of());
      String wanted =
          rows.stream()
              .map(Row::toString)
              .collect(Collectors.joining("\n", "city TEXT|kg DECIMAL|sent DATE\n", ""));
      assertThat(read(CLEAN, rows, options)).as("clean, seed %d", seed).isEqualTo(wanted);
      Convention convention = Convention.of(random);
      String got = read(convention, rows, options);
      if (got.equals(wanted)) {
        loaded++;
      } else if (got.startsWith("city TEXT|")) {
        assertThat(notices()).as("%s, seed %d", convention, seed).containsPattern("is TEXT.* => ");
      } else {
        assertThat(got).as("%s, seed %d", convention, seed).matches("22.* line \\d+.* => .*");
      }
      options.addAll(convention.options());
      assertThat(read(convention, rows, options))
          .as("%s, seed %d", convention, seed)
          .isEqualTo(wanted);
    }
    assertThat(loaded).isGreaterThan(seeds / 20);
  }

  private String read(Convention convention, List<Row> rows, List<String> options)
      throws IOException {
    return read(convention.write(rows), options.toArray(String[]::new));
  }

  /** Until the telling row, every value reads the same in all conventions. */
  private static List<Row> table(Random random, int telling) {
    // With three places, a fraction alone does not show its decimal mark.
    int fewestPlaces = random.nextBoolean() ? 3 : 1;
    return IntStream.range(0, Math.max(3, telling + 1) + random.nextInt(4))
        .mapToObj(
            row -> {
              int month = random.nextInt(1, 13);
              return new Row(
                  oneOf(random, "Leeds", "Porto", "Den Haag", "Quay, East"),
                  row < telling
                      ? BigDecimal.valueOf(random.nextInt(1, 1000))
                      : BigDecimal.valueOf(
                          random.nextInt(1, 200_000), random.nextInt(fewestPlaces, 4)),
                  LocalDate.of(2026, month, row < telling ? month : random.nextInt(1, 29)));
            })
        .toList();
  }

  private static String oneOf(Random random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
