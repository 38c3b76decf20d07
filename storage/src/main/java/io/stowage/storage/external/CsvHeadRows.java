package io.stowage.storage.external;

import io.stowage.model.error.StowageException;
import io.stowage.model.external.CsvReadOptions;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The first lines of a CSV file, split by a syntax that may be the wrong one.
 *
 * @param rows those up to any error, without blank lines
 * @param failure why no more could be split
 */
record CsvHeadRows(CsvSyntax syntax, List<Row> rows, Optional<StowageException> failure) {
  private static final String DELIMITERS = ",;\t|";
  private static final int MOST_ROWS = 100;

  /**
   * The start of a file's text.
   *
   * @param latin its bytes, each as a character
   * @param line the number of the line that starts at {@code offset}
   * @param isAll whether the file ends with it
   * @param isPlainUtf8 whether the file is in UTF-8, without a byte order mark
   */
  record Head(
      String url, String latin, long offset, long line, boolean isAll, boolean isPlainUtf8) {
    Head after(int length, int lines) {
      return new Head(
          url, latin.substring(length), offset + length, line + lines, isAll, isPlainUtf8);
    }
  }

  /**
   * One row.
   *
   * @param end the offset of what follows it, which starts in {@code nextLine}
   */
  record Row(List<String> cells, long line, long start, long end, long nextLine, int quotedCells) {
    int width() {
      return cells.size();
    }

    boolean isSplit() {
      return width() > 1;
    }

    /** Without spaces around it, and empty beyond the row's end. */
    String cell(int column) {
      return column < width() ? cells.get(column).strip() : "";
    }

    /** The first cell may differ by the byte order mark of a file that was appended. */
    boolean repeats(Row other) {
      return cells.equals(other.cells)
          || (width() == other.width()
              && cell(0).startsWith("\uFEFF")
              && cells.subList(1, width()).equals(other.cells.subList(1, width())));
    }

    Row withoutEmptyEnd() {
      return new Row(cells.subList(0, usedWidth()), line, start, end, nextLine, quotedCells);
    }

    int filled() {
      return (int) cells.stream().filter(cell -> !cell.isBlank()).count();
    }

    /** Up to the last cell that has text. */
    int usedWidth() {
      int used = width();
      while (used > 0 && cell(used - 1).isEmpty()) {
        used--;
      }
      return used;
    }
  }

  /**
   * Splits the head with the delimiter that gives the most rows of one width. Among equals, such as
   * the comma and the semicolon of {@code 1;12,5}, the one that gives more numbers and dates wins.
   */
  static CsvHeadRows detect(Head head, CsvReadOptions options, Optional<Character> known) {
    if (known.isPresent()) {
      return split(head, options, known.get());
    }
    CsvHeadRows commas = split(head, options, ',');
    List<CsvHeadRows> all = new ArrayList<>(List.of(commas));
    for (char delimiter : DELIMITERS.substring(1).toCharArray()) {
      if (head.latin().indexOf(delimiter) >= 0 && !options.quote().equals(Optional.of(delimiter))) {
        all.add(split(head, options, delimiter));
      }
    }
    if (all.size() == 1) {
      return commas;
    }
    int most = all.stream().mapToInt(CsvHeadRows::tableRows).max().orElseThrow();
    if (most == 0) {
      return all.stream()
          .filter(it -> !it.rows.isEmpty() && it.rows.getFirst().width() > 1)
          .filter(it -> !options.deniesHeader() && it.rows.stream().skip(1).anyMatch(Row::isSplit))
          .findFirst()
          .orElse(commas);
    }
    List<CsvHeadRows> best =
        all.stream()
            .filter(it -> it.tableRows() == most)
            .sorted(Comparator.comparingLong(CsvHeadRows::values).reversed())
            .toList();
    CsvHeadRows first = best.getFirst();
    if (first.syntax.delimiter() == ',' && options.deniesHeader()) {
      return first;
    }
    if (best.size() > 1 && first.values() == best.get(1).values()) {
      throw first.doubt(head, best.get(1));
    }
    if (options.deniesHeader() && first.values() == 0 && commas.failure.isEmpty()) {
      throw first.doubt(head, commas);
    }
    return first;
  }

  /**
   * For a file of COPY's whose name shows no delimiter. That means commas, unless a release wrote
   * it that marked no names.
   */
  static CsvHeadRows ofUnmarkedPart(Head head, CsvReadOptions options) {
    CsvHeadRows commas = split(head, options, ',');
    if (commas.rows.isEmpty() || commas.rows.getFirst().isSplit()) {
      return commas;
    }
    for (char delimiter : DELIMITERS.substring(1).toCharArray()) {
      CsvHeadRows other = split(head, options, delimiter);
      if (other.tableRows() >= commas.rows.size()) {
        throw other.doubt(head, commas);
      }
    }
    return commas;
  }

  private StowageException doubt(Head head, CsvHeadRows other) {
    return CsvErrors.format(
        head.url(),
        rows.getFirst().line(),
        "the delimiter is in doubt; use delimiter => '%s' or delimiter => '%s'"
            .formatted(syntax.delimiterText(), other.syntax.delimiterText()));
  }

  private static CsvHeadRows split(Head head, CsvReadOptions options, char delimiter) {
    char quote = options.quote().orElse(CsvSyntax.NO_QUOTE);
    char escape = options.escape().orElse(quote);
    CsvSyntax syntax =
        new CsvSyntax(delimiter, quote, escape, options.trim().orElse(false), options.nullText());
    boolean mayTrim = options.trim().isEmpty() && !options.deniesHeader();
    CsvHeadRows first = split(head, syntax, MOST_ROWS);
    if (mayTrim && first.isSpaced()) {
      syntax = syntax.trimming();
    }
    if (options.escape().isEmpty() && head.latin().contains("\\" + quote)) {
      CsvSyntax escaping = syntax.withEscape('\\');
      CsvHeadRows doubled = split(head, syntax, Integer.MAX_VALUE);
      if (split(head, escaping, Integer.MAX_VALUE).tableRows() > doubled.tableRows()) {
        syntax = escaping;
      }
    }
    return syntax.equals(first.syntax) ? first : split(head, syntax, MOST_ROWS);
  }

  private static CsvHeadRows split(Head head, CsvSyntax syntax, int mostRows) {
    LineCountingInput bytes =
        new LineCountingInput(
            new ByteArrayInputStream(head.latin().getBytes(StandardCharsets.ISO_8859_1)));
    CsvFileTokenizer tokenizer = new CsvFileTokenizer(bytes, syntax, true);
    UnparsedCells cells = new UnparsedCells();
    List<Row> rows = new ArrayList<>();
    long before = head.line() - 1;
    try {
      while (rows.size() < mostRows && bytes.startRow() && tokenizer.split(cells)) {
        Row row =
            new Row(
                IntStream.range(0, cells.openWidth()).mapToObj(cells::string).toList(),
                before + bytes.rowLine(),
                head.offset() + bytes.rowOffset(),
                head.offset() + bytes.offset(),
                before + bytes.line(),
                tokenizer.quotedCells());
        boolean isCut = !head.isAll() && bytes.peek() == LineCountingInput.END;
        if (!isCut && (row.isSplit() || row.filled() > 0 || tokenizer.rowHasQuotes())) {
          rows.add(row);
        }
        cells.dropOpenRow();
      }
      return new CsvHeadRows(syntax, rows, Optional.empty());
    } catch (StowageException e) {
      return new CsvHeadRows(
          syntax, rows, Optional.of(CsvErrors.at(head.url(), before + bytes.rowLine(), e)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether the table's first row has a space after each delimiter. */
  private boolean isSpaced() {
    int width = tableWidth();
    return rows.stream()
        .filter(row -> row.width() == width && row.filled() > 1)
        .limit(1)
        .map(row -> row.cells().subList(1, row.usedWidth()))
        .anyMatch(cells -> cells.stream().allMatch(cell -> cell.startsWith(" ")));
  }

  /** Whether no value of the table's first rows follows its delimiter without a space. */
  boolean areAllSpaced(Head head) {
    int width = tableWidth();
    CsvSyntax untrimmed =
        new CsvSyntax(
            syntax.delimiter(), syntax.quote(), syntax.escape(), false, syntax.nullText());
    return split(head, untrimmed, MOST_ROWS).rows.stream()
        .filter(row -> row.width() == width)
        .flatMap(row -> row.cells().stream().skip(1))
        .allMatch(cell -> cell.isEmpty() || cell.startsWith(" "));
  }

  /**
   * The width of the table: the commonest of two or more cells, if three in four rows have it from
   * the first that does. Otherwise it is that of the first row.
   */
  int tableWidth() {
    return tableRows() > 0 ? commonestWidth() : rows.isEmpty() ? 0 : rows.getFirst().width();
  }

  private int commonestWidth() {
    Map<Integer, Integer> counts = new HashMap<>();
    rows.stream().filter(Row::isSplit).forEach(row -> counts.merge(row.width(), 1, Integer::sum));
    return rows.stream()
        .map(Row::width)
        .max(Comparator.comparingInt(width -> counts.getOrDefault(width, 0)))
        .orElse(0);
  }

  /** How many rows have the commonest width; none if they are not a table. */
  private int tableRows() {
    int width = commonestWidth();
    List<Row> from = rows.stream().dropWhile(row -> row.width() != width).toList();
    int count = (int) from.stream().filter(row -> row.width() == width).count();
    boolean isTable =
        width > 1 && 4 * count >= 3 * from.size() && (count > 1 || from.size() == rows.size());
    return isTable ? count : 0;
  }

  private long values() {
    return rows.stream()
        .flatMap(row -> row.cells().stream())
        .filter(cell -> !cell.matches("(?i)[tf]") && CsvSpelling.of(cell).kind().isValue())
        .count();
  }
}
