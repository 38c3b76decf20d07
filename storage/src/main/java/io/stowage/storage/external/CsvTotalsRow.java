package io.stowage.storage.external;

import io.stowage.model.external.ValueConvention;
import io.stowage.storage.external.CsvSpelling.Kind;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Recognizes a row of totals at the end of a file, which would double every sum. It has nothing but
 * numbers and a label.
 *
 * @param cells the file's last rows, at least one
 */
record CsvTotalsRow(UnparsedCells cells, int width) {
  private static final String WORDS =
      "(?iu)(?:grand |sub)?(?:totals?|sum|summe|gesamt(?:summe|ergebnis)?|totaal|totale|summa|suma|razem|\u0438\u0442\u043E\u0433\u043E|\u5408\u8A08|\u5408\u8BA1)";
  private static final Pattern LABEL = Pattern.compile(WORDS + ":?");
  private static final Pattern LONG_LABEL = Pattern.compile(WORDS + "[: ].*");

  /** Without a known label, only the sums can show it, for which {@code cells} must be all rows. */
  boolean isLast(boolean hasAllRows) {
    int last = cells.rows() - 1;
    List<Integer> numbers = columnsWhere(last, Kind.NUMBERS::contains);
    List<Integer> gaps = columnsWhere(last, kind -> kind == Kind.BLANK || kind == Kind.MISSING);
    List<Integer> words = columnsWhere(last, kind -> kind == Kind.WORD);
    if (numbers.isEmpty()
        || words.size() > 1
        || numbers.size() + gaps.size() + words.size() < width) {
      return false;
    }
    String label = words.isEmpty() ? "" : text(last, words.getFirst());
    if (LABEL.matcher(label).matches()
        || (!gaps.isEmpty() && LONG_LABEL.matcher(label).matches())) {
      return words.getFirst() < numbers.getFirst();
    }
    return hasAllRows
        && last > 2
        && gaps.stream().anyMatch(this::isFilledAbove)
        && Stream.of(ValueConvention.DECIMAL_POINT, ValueConvention.DECIMAL_COMMA)
            .anyMatch(mark -> numbers.stream().allMatch(column -> isSum(column, mark)));
  }

  private List<Integer> columnsWhere(int row, Predicate<Kind> test) {
    return IntStream.range(0, width)
        .filter(column -> test.test(CsvSpelling.of(text(row, column)).kind()))
        .boxed()
        .toList();
  }

  private boolean isFilledAbove(int column) {
    return IntStream.range(0, cells.rows() - 1).noneMatch(row -> text(row, column).isEmpty());
  }

  private boolean isSum(int column, ValueConvention mark) {
    List<BigDecimal> terms =
        IntStream.range(0, cells.rows() - 1)
            .boxed()
            .flatMap(row -> number(row, column, mark).stream())
            .filter(term -> term.signum() != 0)
            .toList();
    BigDecimal sum = terms.stream().reduce(BigDecimal.ZERO, BigDecimal::add);
    return terms.size() > 2
        && number(cells.rows() - 1, column, mark).filter(it -> it.compareTo(sum) == 0).isPresent();
  }

  private Optional<BigDecimal> number(int row, int column, ValueConvention mark) {
    CsvSpelling spelling = CsvSpelling.of(text(row, column));
    return Kind.NUMBERS.contains(spelling.kind()) && spelling.kind() != Kind.NOT_FINITE
        ? spelling.under(mark).map(BigDecimal::new)
        : Optional.empty();
  }

  private String text(int row, int column) {
    int cell = row * width + column;
    return cells.isNull(cell) ? "" : cells.string(cell).strip();
  }
}
