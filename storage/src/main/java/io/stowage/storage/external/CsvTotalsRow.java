package io.stowage.storage.external;

import io.stowage.model.external.ValueConvention;
import io.stowage.storage.external.CsvSpelling.Kind;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Recognizes a row of totals, which would double every sum. It has nothing but numbers and a label.
 *
 * @param rows the rows up to and including the one in question, at least one
 */
record CsvTotalsRow(List<? extends Cells> rows, int width) {
  private static final String WORDS =
      "(?iu)(?:grand |sub-?|zwischen)?(?:totals?|sum|summe|gesamt(?:summe|ergebnis)?|totaal|totale|summa|suma|razem|\u0438\u0442\u043E\u0433\u043E|\u5408\u8A08|\u5408\u8BA1)";
  private static final Pattern LABEL = Pattern.compile(WORDS + ":?");
  private static final Pattern LONG_LABEL = Pattern.compile(WORDS + "[: ].*");

  /** A spreadsheet calls a group's row "Leeds Total". */
  private static final Pattern GROUP_LABEL = Pattern.compile("(?:.* )?" + WORDS + "(?:[: ].*)?");

  /** Fewer numbers add up to the next one by chance. */
  private static final int FEWEST_UNLABELLED_TERMS = 3;

  /** The texts of one row, without spaces around them. */
  interface Cells {
    String cell(int column);
  }

  /**
   * For a file's last row. Without a known label, only its numbers can show it: each is the sum of
   * the rows above, or, if those are only a part of the file, at least that.
   */
  boolean endsFile(boolean hasAllRows) {
    Optional<String> label = label();
    if (label.isEmpty()) {
      return false;
    }
    if (LABEL.matcher(label.get()).matches()
        || (!gaps().isEmpty() && LONG_LABEL.matcher(label.get()).matches())) {
      return words().getFirst() < numbers().getFirst();
    }
    return gaps().stream().anyMatch(this::isFilledAbove)
        && holdsForNumbers(
            FEWEST_UNLABELLED_TERMS, hasAllRows ? CsvTotalsRow::isSum : CsvTotalsRow::reachesSum);
  }

  /** For a row that others follow. It needs both a label and the sums of the rows above. */
  boolean endsFirstGroup() {
    return IntStream.range(0, width)
            .mapToObj(rows.getLast()::cell)
            .filter(Predicate.not(String::isEmpty))
            .limit(1)
            .anyMatch(GROUP_LABEL.asMatchPredicate())
        && label().isPresent()
        && holdsForNumbers(
            gaps().stream().anyMatch(this::isFilledAbove) ? 1 : 2, CsvTotalsRow::isSum);
  }

  /** The row's one word or an empty text, if all else in it is numbers and gaps. */
  private Optional<String> label() {
    List<Integer> numbers = numbers();
    List<Integer> words = words();
    return numbers.isEmpty()
            || words.size() > 1
            || numbers.size() + gaps().size() + words.size() < width
        ? Optional.empty()
        : Optional.of(words.isEmpty() ? "" : rows.getLast().cell(words.getFirst()));
  }

  private List<Integer> numbers() {
    return columnsWhere(Kind.NUMBERS::contains);
  }

  private List<Integer> gaps() {
    return columnsWhere(kind -> kind == Kind.BLANK || kind == Kind.MISSING);
  }

  private List<Integer> words() {
    return columnsWhere(kind -> kind == Kind.WORD);
  }

  private List<Integer> columnsWhere(Predicate<Kind> test) {
    return IntStream.range(0, width)
        .filter(column -> test.test(CsvSpelling.of(rows.getLast().cell(column)).kind()))
        .boxed()
        .toList();
  }

  private Stream<String> above(int column) {
    return rows.stream().limit(rows.size() - 1L).map(row -> row.cell(column));
  }

  private boolean isFilledAbove(int column) {
    return above(column).noneMatch(String::isEmpty);
  }

  /** Compares each of the row's numbers with those above it that are not zero. */
  private boolean holdsForNumbers(int fewestTerms, BiPredicate<BigDecimal, List<BigDecimal>> test) {
    BiPredicate<Integer, ValueConvention> holds =
        (column, mark) -> {
          List<BigDecimal> terms =
              above(column)
                  .flatMap(text -> number(text, mark).stream())
                  .filter(term -> term.signum() != 0)
                  .toList();
          return terms.size() >= fewestTerms
              && number(rows.getLast().cell(column), mark)
                  .filter(total -> test.test(total, terms))
                  .isPresent();
        };
    return Stream.of(ValueConvention.DECIMAL_POINT, ValueConvention.DECIMAL_COMMA)
        .anyMatch(mark -> numbers().stream().allMatch(column -> holds.test(column, mark)));
  }

  private static boolean isSum(BigDecimal total, List<BigDecimal> terms) {
    return total.compareTo(terms.stream().reduce(BigDecimal.ZERO, BigDecimal::add)) == 0;
  }

  private static boolean reachesSum(BigDecimal total, List<BigDecimal> terms) {
    BigDecimal sum = terms.stream().map(BigDecimal::abs).reduce(BigDecimal.ZERO, BigDecimal::add);
    return total.abs().compareTo(sum) >= 0;
  }

  private static Optional<BigDecimal> number(String text, ValueConvention mark) {
    CsvSpelling spelling = CsvSpelling.of(text);
    return Kind.NUMBERS.contains(spelling.kind()) && spelling.kind() != Kind.NOT_FINITE
        ? spelling.under(mark).map(BigDecimal::new)
        : Optional.empty();
  }
}
