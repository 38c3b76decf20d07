package io.stowage.storage.external;

import io.stowage.storage.external.CsvSpelling.Kind;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Tells whether a row is labelled as a total. Its numbers are never added up, since those of clean
 * files add up by chance. {@code March,Total,12,EUR} is such a row, and {@code Total Oil,Paris,12}
 * is not.
 */
final class CsvTotalsLabel {
  private static final String WORDS =
      "(?iu)(?:grand |overall |sub-?|zwischen)?(?:totals?|total result|sum|summe|gesamt(?:summe|ergebnis)?|totaal|totale|summa|suma|razem|\u0438\u0442\u043E\u0433\u043E|\u5408\u8A08|\u5408\u8BA1)";
  private static final Pattern LABEL = Pattern.compile(WORDS + "(?: \\d{4}| \\(.*\\))?\\h?:?");

  /** It may as well be a name, unless the row has an empty cell. */
  private static final Pattern LONG_LABEL = Pattern.compile(WORDS + "[: ].*|.* " + WORDS);

  private CsvTotalsLabel() {}

  /**
   * Whether a full row that begins with a number or a date has its label in a later column, and a
   * row shortly before has it there too, as with a brand or a category.
   */
  static boolean isUsualValue(UnparsedCells cells, int row, int width, UnparsedCells earlier) {
    List<String> texts =
        IntStream.range(row * width, (row + 1) * width).mapToObj(cells::string).toList();
    return texts.stream().noneMatch(String::isBlank)
        && Character.isDigit(texts.getFirst().charAt(0))
        && IntStream.range(0, width)
            .filter(column -> LABEL.matcher(texts.get(column).strip()).matches())
            .allMatch(
                column ->
                    (has(cells, row, width, column, texts.get(column))
                        || has(earlier, earlier.rows(), width, column, texts.get(column))));
  }

  private static boolean has(UnparsedCells cells, int rows, int width, int column, String text) {
    return IntStream.range(0, rows)
        .anyMatch(row -> cells.string(row * width + column).equals(text));
  }

  static boolean isIn(UnparsedCells cells, int row, int width) {
    List<String> filled =
        IntStream.range(row * width, (row + 1) * width)
            .filter(cell -> !cells.isNull(cell))
            .mapToObj(cell -> cells.string(cell).strip())
            .filter(text -> !text.isEmpty())
            .toList();
    List<Kind> kinds = filled.stream().map(text -> CsvSpelling.of(text).kind()).toList();
    boolean hasLongLabel =
        filled.size() < width
            && filled.stream().limit(1).anyMatch(LONG_LABEL.asMatchPredicate())
            && kinds.stream()
                .skip(1)
                .allMatch(kind -> Kind.NUMBERS.contains(kind) || kind == Kind.MISSING);
    return kinds.stream().anyMatch(Kind.NUMBERS::contains)
        && (hasLongLabel || filled.stream().anyMatch(LABEL.asMatchPredicate()));
  }
}
