package io.stowage.storage.external;

import io.stowage.storage.external.CsvHeadRows.Row;
import io.stowage.storage.external.CsvSpelling.Kind;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Compares a line with the rows below it, to tell a header from a row. {@code kg} above numbers
 * speaks for a header, and {@code 12} above numbers for a row. Only {@code country,2019,2020} and
 * {@code Leeds,12,15} cannot be told apart.
 *
 * @param names the cells that are words above values
 * @param values the cells that are like the values below them
 * @param texts the cells above text
 * @param startsWithValue whether the first cell is one of the {@code values}, as a header's hardly
 *     is
 * @param hasDateOrTruth whether one of the {@code values} is no number
 * @param counts whether the {@code values} rise by one, as numbered columns and years do
 * @param numbersColumns whether so many of them count that it is no accident, and the next row's do
 *     not
 * @param recurs whether one of the {@code texts} is in its column again
 * @param hasMarker whether a marker of NULL, such as NA, is above values
 * @param hasLoneWord whether one of the {@code names} is above nothing but several numbers or dates
 */
record CsvHeaderEvidence(
    int names,
    int values,
    int texts,
    boolean startsWithValue,
    boolean hasDateOrTruth,
    boolean counts,
    boolean numbersColumns,
    boolean recurs,
    boolean hasMarker,
    boolean hasLoneWord) {
  private static final int COMPARED_ROWS = 12;
  private static final int COUNT_BEYOND_CHANCE = 6;
  private static final Pattern ADDRESS = Pattern.compile("[\\w.+-]++@[\\w-]++\\.[\\w.-]++");

  static CsvHeaderEvidence of(Row line, List<Row> all, CsvSyntax syntax) {
    List<Row> others =
        all.stream().filter(row -> row.width() >= line.usedWidth() && !row.repeats(line)).toList();
    List<Row> below = others.stream().limit(COMPARED_ROWS).toList();
    int names = 0;
    int values = 0;
    int texts = 0;
    boolean startsWithValue = false;
    boolean hasDateOrTruth = false;
    boolean counts = true;
    boolean recurs = false;
    boolean hasMarker = false;
    boolean hasLoneWord = false;
    String previous = "";
    for (int c = 0; c < line.width(); c++) {
      String cell = line.cell(c);
      Kind own = kindOf(cell, syntax);
      if (own == Kind.BLANK) {
        continue;
      }
      int column = c;
      List<Kind> kinds =
          below.stream()
              .map(row -> kindOf(row.cell(column), syntax))
              .filter(kind -> kind != Kind.BLANK && kind != Kind.MISSING)
              .toList();
      boolean isTyped = 2 * kinds.stream().filter(Kind::isValue).count() > kinds.size();
      if (own == Kind.MISSING) {
        hasMarker |= isTyped;
      } else if (own.isValue()
          && (kinds.isEmpty() || (isTyped && kinds.stream().anyMatch(own::isLike)))) {
        counts &= cell.matches("\\d{1,9}") && (values == 0 || follows(previous, cell));
        previous = cell;
        values++;
        startsWithValue |= c == 0;
        hasDateOrTruth |= !kinds.isEmpty() && !own.isLike(Kind.WHOLE);
      } else if (isTyped) {
        names++;
        hasLoneWord |=
            own == Kind.WORD
                && kinds.size() > 1
                && kinds.stream().allMatch(it -> it.isValue() && it != Kind.CODE)
                && others.stream().noneMatch(row -> kindOf(row.cell(column), syntax) == Kind.WORD);
      } else {
        texts++;
        recurs |= below.stream().anyMatch(row -> row.cell(column).equals(cell));
      }
    }
    return new CsvHeaderEvidence(
        names,
        values,
        texts,
        startsWithValue,
        hasDateOrTruth,
        counts && values > 1,
        counts
            && values >= COUNT_BEYOND_CHANCE
            && below.stream().limit(1).noneMatch(CsvHeaderEvidence::endsCounting),
        recurs,
        hasMarker,
        hasLoneWord);
  }

  private static boolean endsCounting(Row row) {
    String last = row.cell(row.width() - 1);
    return last.matches("\\d{1,9}") && follows(row.cell(row.width() - 2), last);
  }

  private static boolean follows(String previous, String number) {
    return previous.matches("\\d{1,9}")
        && Integer.parseInt(previous) + 1 == Integer.parseInt(number);
  }

  /** Columns are called t, f and inf too, but no column is called like an address. */
  private static Kind kindOf(String cell, CsvSyntax syntax) {
    if (ADDRESS.matcher(cell).matches()) {
      return Kind.CODE;
    }
    Kind kind = cell.equals(syntax.nullText()) ? Kind.BLANK : CsvSpelling.of(cell).kind();
    return kind == Kind.BOOLEAN && cell.length() == 1 ? Kind.WORD : kind;
  }

  boolean hasValues() {
    return values > 0;
  }

  boolean isHeader() {
    return numbersColumns || (names > 0 && !startsWithValue && !hasDateOrTruth);
  }

  /** Whether nothing but its rising numbers speaks for a header. */
  boolean isHeaderByCount() {
    return numbersColumns && names == 0;
  }

  boolean isRow() {
    return names == 0 && (hasDateOrTruth || (startsWithValue && !counts));
  }

  boolean isDoubtful() {
    return !isHeader() && !isRow() && (hasValues() || recurs || hasMarker);
  }

  /** For the line below a header. */
  boolean isSecondHeader() {
    return !hasValues() && (names > 1 || (names == 1 && texts == 0));
  }
}
