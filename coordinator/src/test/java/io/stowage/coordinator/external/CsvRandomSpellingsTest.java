package io.stowage.coordinator.external;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * No value changes silently. Random tables are written in many spellings, and read without options.
 * None may be refused, and each column must give either what was meant or, as TEXT and with a
 * notice, what was written. {@code -Dseeds=50000} tries more.
 */
class CsvRandomSpellingsTest extends CsvFilesTestBase {
  private static final List<String> MARKERS = List.of("NA", "n/a", "\\N", "NULL", "--", "#N/A");
  private static final List<String> TEXTS =
      List.of("Leeds", "NA", "None", "-", "York ", "Quay, East", "a;b", "12\" pipe", "007", "16a");
  private static final List<String> DATES =
      List.of(
          "yyyy-MM-dd",
          "yyyy/MM/dd",
          "dd/MM/yyyy",
          "M/d/yyyy",
          "MM-dd-yyyy",
          "M/d/yy",
          "dd/MM/yy",
          "yy/MM/dd",
          "dd.MM.yyyy",
          "d.M.yyyy",
          "dd.MM.yy",
          "dd-MMM-yy",
          "d MMM yyyy",
          "MMMM d, yyyy");

  private record Cell(String written, String meant) {}

  @Test
  void eachColumnGivesWhatWasMeantOrWhatWasWritten() throws IOException {
    int seeds = Integer.getInteger("seeds", 1000);
    int typed = 0;
    for (int seed = 0; seed < seeds; seed++) {
      Random random = new Random(new Random(seed).nextLong());
      String delimiter = oneOf(random, List.of(",", ";", "\t", "|"));
      Locale locale = random.nextBoolean() ? Locale.US : Locale.GERMANY;
      int rows = random.nextInt(1, 12);
      List<List<Cell>> columns = new ArrayList<>();
      for (int c = 0; c < 3; c++) {
        columns.add(Stream.generate(column(random, locale, delimiter)).limit(rows).toList());
      }
      StringBuilder text = new StringBuilder(String.join(delimiter, "id", "c0", "c1", "c2\n"));
      for (int row = 0; row < rows; row++) {
        text.append(row);
        for (List<Cell> column : columns) {
          String cell = column.get(row).written();
          boolean quotes = cell.contains(delimiter) || random.nextInt(9) == 0;
          text.append(delimiter).append(quotes ? '"' + cell.replace("\"", "\"\"") + '"' : cell);
        }
        text.append(random.nextInt(9) == 0 ? "\n" + delimiter.repeat(3) + "\n" : "\n");
      }
      List<String> lines = read(text.toString()).lines().toList();
      List<String> got = lines.stream().filter(line -> !line.startsWith("NULL|")).toList();
      assertThat(lines)
          .as("seed %d:%n%s", seed, text)
          .hasSameSizeAs(text.toString().lines().toList());
      assertThat(read(text.toString().replace("\n", "\r\n")).lines()).isEqualTo(got);
      assertThat(got).as("seed %d:%n%s", seed, text).hasSize(rows + 1);
      for (int c = 0; c < columns.size(); c++) {
        typed += isTypedRightly(c, columns.get(c), got, "seed " + seed + ":\n" + text) ? 1 : 0;
      }
    }
    assertThat(typed).isGreaterThan(seeds);
  }

  private boolean isTypedRightly(int column, List<Cell> cells, List<String> lines, String what)
      throws IOException {
    List<String> got = lines.stream().map(line -> line.split("\\|", -1)[column + 1]).toList();
    boolean isText = got.getFirst().endsWith(" TEXT");
    assertThat(got.subList(1, got.size()))
        .as(what)
        .isEqualTo(cells.stream().map(isText ? Cell::written : Cell::meant).toList());
    boolean hasMarkers = cells.stream().anyMatch(cell -> cell.meant().equals("NULL"));
    boolean lostType =
        cells.stream().anyMatch(it -> !it.meant().equals("NULL") && !TEXTS.contains(it.meant()));
    if (isText ? lostType : hasMarkers) {
      assertThat(notices())
          .as(what)
          .contains("\"c%d\" %s".formatted(column, isText ? "is TEXT" : "has NULL"));
    }
    return !isText;
  }

  private static Supplier<Cell> column(Random random, Locale locale, String delimiter) {
    int sort = random.nextInt(5);
    if (sort == 0) {
      return () -> text(random);
    }
    Supplier<Cell> values = sort < 3 ? numbers(random, locale, delimiter) : dates(random);
    boolean isDirty = random.nextInt(3) == 0;
    return () ->
        switch (isDirty ? random.nextInt(8) : -1) {
          case 0, 1 -> new Cell(oneOf(random, MARKERS), "NULL");
          case 2 -> new Cell("16a", "16a");
          default -> values.get();
        };
  }

  private static Cell text(Random random) {
    String text = oneOf(random, TEXTS);
    return new Cell(text, text);
  }

  private static Supplier<Cell> numbers(Random random, Locale locale, String delimiter) {
    // Without semicolons, nothing tells the thousands of 1.250 from a clean file's fraction.
    boolean groups = random.nextBoolean() && (locale.equals(Locale.US) || delimiter.equals(";"));
    int places = random.nextInt(5);
    long bound = oneOf(random, List.of(100L, 100_000L, 100_000_000L, Long.MAX_VALUE));
    return () -> {
      BigDecimal value = BigDecimal.valueOf(random.nextLong(-bound / 9, bound), places);
      String format = "%" + (groups ? "," : "") + "." + places + "f";
      return new Cell(String.format(locale, format, value), value.toPlainString());
    };
  }

  private static Supplier<Cell> dates(Random random) {
    DateTimeFormatter form = DateTimeFormatter.ofPattern(oneOf(random, DATES), Locale.US);
    return () -> {
      LocalDate day = LocalDate.of(1990, 1, 1).plusDays(random.nextInt(15_000));
      return new Cell(form.format(day), day.toString());
    };
  }

  private static <T> T oneOf(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
