package io.stowage.storage.external;

import io.stowage.model.error.StowageException;
import io.stowage.model.external.CsvReadOptions;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.FileColumnNames;
import io.stowage.storage.external.CsvHeadRows.Head;
import io.stowage.storage.external.CsvHeadRows.Row;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds the layout of a CSV file from its start and the options alone, so the coordinator and every
 * worker that reads a part of the file find the same. In
 *
 * <pre>
 *   Weights in March;;
 *   id;city;kg
 *   1;Leeds;12,5
 * </pre>
 *
 * the first line is too empty to name the columns. The second is known to, because it has words
 * above numbers. A line is passed over only on such evidence; without it, the error says which
 * option settles the matter.
 */
final class CsvLayoutDetector {
  /** Excel's way to name the delimiter. */
  private static final Pattern SEP_LINE =
      Pattern.compile("(?i)\"?sep=([\\p{Punct}\\t])\"?[,;]*+(?:\\r\\n?|\\n)");

  /** A header without any rows is otherwise more often a row, or a file of another format. */
  private static final Pattern PLAIN_NAME = Pattern.compile("[\\p{L}_][^<>{}=@]*|\\?column\\?");

  private static final Pattern TSV_NAME = Pattern.compile("(?is).*\\.tsv(\\.gz|\\.zst)?");

  private final Head head;
  private final CsvReadOptions options;
  private final CsvSyntax syntax;
  private final List<Row> rows;
  private final int width;
  private final boolean isOwnFile;
  private final boolean isAllSplit;
  private final List<String> notes = new ArrayList<>();

  private CsvLayoutDetector(Head head, CsvReadOptions options, CsvHeadRows split) {
    this.head = head;
    this.options = options;
    this.syntax = split.syntax();
    this.isOwnFile = isWrittenByCopy(head);
    this.isAllSplit = head.isAll() && split.failure().isEmpty();
    boolean isFirstRowAll = options.deniesHeader() && !split.rows().isEmpty();
    this.width = isFirstRowAll ? split.rows().getFirst().width() : split.tableWidth();
    this.rows = new ArrayList<>(split.rows().stream().filter(row -> row.filled() > 0).toList());
    if (!split.rows().isEmpty() && isHeaderWithoutNames(split.rows().getFirst())) {
      rows.addFirst(split.rows().getFirst());
    }
  }

  /** A first line of empty cells may be the header that the options promise, or lie above it. */
  private boolean isHeaderWithoutNames(Row top) {
    if (!options.header().orElse(false)
        || top.filled() > 0
        || top.width() != width
        || rows.isEmpty()) {
      return false;
    }
    int quote = head.latin().indexOf(syntax.quote());
    if (isOwnFile || (quote >= 0 && head.offset() + quote < top.end())) {
      return true;
    }
    CsvHeaderEvidence next = evidenceOf(0);
    if (next.isRow() || next.isHeader()) {
      return next.isRow();
    }
    return options
        .emptyRows()
        .orElseThrow(
            () ->
                error(
                    top,
                    "it has only delimiters; make it the header with empty_rows => true, or pass over it with empty_rows => false"));
  }

  /** Empty if the head ends within its first row, and {@code mayGrow}. */
  static Optional<CsvLayout> detect(Head start, CsvReadOptions options, boolean mayGrow) {
    if (isWrittenByCopy(start) && options.trim().isEmpty()) {
      return detect(start, options.keepingSpaces(), mayGrow);
    }
    Matcher sep = SEP_LINE.matcher(start.latin());
    boolean hasSep = !options.isOfCopy() && sep.lookingAt();
    Head head = hasSep ? start.after(sep.end(), 1) : start;
    Optional<Character> delimiter =
        options
            .delimiter()
            .or(() -> hasSep ? Optional.of(sep.group(1).charAt(0)) : Optional.empty())
            .or(() -> FolderMarkers.delimiterOf(ExternalUrls.nameOf(head.url())))
            .or(
                () ->
                    Optional.of(TSV_NAME.matcher(head.url()).matches() ? '\t' : ',')
                        .filter(_ -> options.isOfCopy()));
    CsvHeadRows split =
        delimiter.isEmpty() && isWrittenByCopy(head)
            ? CsvHeadRows.ofUnmarkedPart(head, options)
            : CsvHeadRows.detect(head, options, delimiter);
    if (split.rows().isEmpty() && !head.isAll() && mayGrow) {
      return Optional.empty();
    }
    if (split.rows().isEmpty() && split.failure().isPresent()) {
      throw split.failure().get();
    }
    CsvLayout layout = new CsvLayoutDetector(head, options, split).layout();
    // Unlike in a header, the spaces in one row may be its text.
    if (!layout.hasHeader()
        && layout.syntax().trim()
        && options.trim().isEmpty()
        && !split.areAllSpaced(head)) {
      return detect(start, options.keepingSpaces(), mayGrow);
    }
    return Optional.of(layout);
  }

  private static boolean isWrittenByCopy(Head head) {
    return FolderMarkers.isPartOfCopy(ExternalUrls.nameOf(head.url()));
  }

  private CsvLayout layout() {
    if (isDelimiterGuessed()) {
      notes.add("the delimiter is '%s'".formatted(syntax.delimiterText()));
    }
    if (options.escape().isEmpty() && syntax.escape() != syntax.quote()) {
      notes.add("a backslash escapes quotes");
    }
    if (options.trim().isEmpty() && syntax.trim()) {
      notes.add("the spaces around values are dropped");
    }
    if (options.mayHaveForgottenHeader()
        && !rows.isEmpty()
        && declaredNamesIn(rows.getFirst()) > 0) {
      throw error(rows.getFirst(), "it names a column; say HEADER, or HEADER false if it is a row");
    }
    if (options.deniesHeader() || rows.isEmpty()) {

      boolean hasRows = options.deniesHeader() && !head.latin().isEmpty();
      // Blank lines alone are the NULLs of one column.
      return withoutHeader(hasRows ? Math.max(1, width) : 0);
    }
    boolean mayHaveTitle = options.skip().isEmpty() && options.header().isEmpty() && !isOwnFile;
    int first = mayHaveTitle ? firstRowOfTable() : 0;
    if (mayHaveTitle && options.skipAfterHeader().isEmpty()) {
      requireNoLaterHeader(first);
    }
    if (options.header().isPresent()
        && options.maxBadLines() == 0
        && !fits(rows.getFirst())
        && firstFullRow() > 0) {
      throw tooFewNames(rows.get(firstFullRow()));
    }
    CsvHeaderEvidence evidence = evidenceOf(first);
    if (options.header().isEmpty() && evidence.isRow()) {
      notes.add("there is no header");
      return withoutHeader(width);
    }
    // COPY writes no header unless it is asked to.
    if (options.header().isEmpty()
        && (evidence.isDoubtful() || (isOwnFile && evidence.isHeaderByCount()))) {
      throw error(
          rows.get(first),
          "it may be a header or a row, since it has values like those below it; use header => true or header => false");
    }
    if (options.header().isEmpty()
        && (!evidence.isHeader() || evidence.isHeaderByCount())
        && declaredNamesIn(rows.get(first)) == 0) {
      notes.add(
          "the first line is taken for the header, although the rows are %s too; if it is a row, use header => false"
              .formatted(evidence.isHeaderByCount() ? "numbers" : "text"));
    }
    return withHeader(first, evidence);
  }

  /** The first row that has the table's width, and values in most of its columns. */
  private int firstFullRow() {
    long used =
        IntStream.range(0, width)
            .filter(c -> rows.stream().anyMatch(row -> !row.cell(c).isEmpty()))
            .count();
    return IntStream.range(0, rows.size())
        .filter(r -> fits(rows.get(r)) && 2L * rows.get(r).filled() > used)
        .findFirst()
        .orElse(0);
  }

  /** Passes over titles and remarks, if the line below them cannot be a row. */
  private int firstRowOfTable() {
    int first = firstFullRow();
    Row top = rows.getFirst();
    if (first == 0 || evidenceOf(0).isRow()) {
      return 0;
    }
    Row found = rows.get(first);
    boolean isSetApart = followsBlankLine(first) || rows.get(first - 1).cell(0).startsWith("#");
    boolean areRemarks =
        rows.subList(0, first).stream()
            .allMatch(row -> row.filled() == 1 || row.cell(0).startsWith("#"));
    CsvHeaderEvidence evidence = evidenceOf(first);
    // One word above numbers may be a row of a file with an unnamed column, or with only one.
    boolean mayBeOneColumn =
        isDelimiterGuessed()
            && rows.stream()
                .flatMap(row -> row.cells().stream())
                .noneMatch(cell -> cell.contains(","));
    boolean mayBeRow = !isSetApart && !evidence.isSecondHeader() && (fits(top) || mayBeOneColumn);
    if ((evidence.isHeader() && !mayBeRow) || (isSetApart && areRemarks && !evidence.hasValues())) {
      notes.add("the lines before line %d are passed over".formatted(found.line()));
      return first;
    }
    if (fits(top) && (top.filled() > 1 || top.cell(0).isEmpty())) {
      return 0;
    }
    throw tooFewNames(found);
  }

  private boolean isDelimiterGuessed() {
    return options.delimiter().isEmpty() && syntax.delimiter() != ',';
  }

  private boolean followsBlankLine(int row) {
    return row < rows.size() && rows.get(row - 1).nextLine() < rows.get(row).line();
  }

  /** A title may be as wide as the table, and then only a second header gives it away. */
  private void requireNoLaterHeader(int first) {
    for (int r = first + 1; r < rows.size() - 1; r++) {
      boolean startsBlock = followsBlankLine(r) && !followsBlankLine(r + 1);
      boolean isNext = r == first + 1;
      if ((startsBlock || isNext)
          && !rows.get(r).repeats(rows.get(first))
          && declaredNamesIn(rows.get(r)) >= declaredNamesIn(rows.get(first))
          && mayBeHeader(r, startsBlock, isNext)) {
        throw error(
            rows.get(r),
            "it may be the header, below a title, or a row; if the table starts there, use skip => %d, and otherwise skip => %d"
                .formatted(rows.get(r).line() - 1, first == 0 ? 0 : rows.get(first).line() - 1));
      }
    }
  }

  private long declaredNamesIn(Row row) {
    Set<String> declared = options.declaredNames();
    return new FileColumnNames(declared)
        .respell(row.cells().stream().map(String::strip).toList()).stream()
            .filter(declared::contains)
            .count();
  }

  private boolean mayBeHeader(int row, boolean startsBlock, boolean followsFirst) {
    CsvHeaderEvidence evidence = evidenceOf(row);
    if (evidence.hasValues()) {
      return false;
    }
    if (width == 1) {
      return startsBlock && followsFirst && evidence.isHeader();
    }
    return startsBlock
        ? followsFirst || evidence.isHeader()
        : evidence.hasLoneWord() && !evidence.isSecondHeader() && options.maxBadLines() == 0;
  }

  private StowageException tooFewNames(Row found) {
    Row top = rows.getFirst();
    return error(
        top,
        "it has %d values, but line %d has %d with the delimiter '%s'; if the table starts there, use skip => %d, and otherwise mend the header, or name the real delimiter, as in delimiter => '%s'"
            .formatted(
                top.filled(),
                found.line(),
                found.filled(),
                syntax.delimiterText(),
                found.line() - 1,
                syntax.delimiter() == ',' ? ';' : ','));
  }

  /** Either the header or the rows may end with a delimiter that the others lack. */
  private boolean fits(Row header) {
    return header.usedWidth() <= width
        && (header.width() >= width
            || rows.stream()
                .filter(row -> row.width() == width)
                .allMatch(row -> row.usedWidth() <= header.width()));
  }

  private CsvHeaderEvidence evidenceOf(int row) {
    return CsvHeaderEvidence.of(rows.get(row), rows.subList(row + 1, rows.size()), syntax);
  }

  private CsvLayout withoutHeader(int count) {

    List<String> names = IntStream.rangeClosed(1, count).mapToObj(c -> "column" + c).toList();
    return new CsvLayout(
        syntax,
        names,
        false,
        count,
        head.offset(),
        head.line(),
        List.of(),
        /* quotedNames= */ 0,
        /* doubtsRepeats= */ false,
        /* isAboveValues= */ false,
        keepsEmptyRows(head.offset() == 0),
        doubtsTotals(),
        isOwnFile,
        notes);
  }

  private CsvLayout withHeader(int position, CsvHeaderEvidence evidence) {
    Row header = rows.get(position);
    if (options.skipAfterHeader().isEmpty()
        && width > 1
        && position + 1 < rows.size()
        && evidenceOf(position + 1).isSecondHeader()
        && !rows.get(position + 1).repeats(header)) {
      throw error(
          rows.get(position + 1),
          "it has words above the numbers or dates, like a row of units or a second header; leave it out with skip_after_header => 1, make it the header with skip => %d, or keep it with skip_after_header => 0"
              .formatted(header.nextLine() - 1));
    }
    // Some of these may be skipped too, if lines are blank or rows have several.
    long firstLine = header.nextLine() + options.skipAfterHeader().orElse(0);
    List<Row> below = rows.stream().filter(row -> row.line() >= firstLine).toList();
    int cells = fits(header) ? width : header.width();
    int used = below.stream().mapToInt(Row::usedWidth).max().orElse(0);
    int columns = Math.min(Math.min(cells, header.width()), Math.max(header.usedWidth(), used));
    requireText(header);
    List<String> names =
        withSuffixes(
            IntStream.range(0, columns)
                .mapToObj(c -> header.cell(c).isEmpty() ? "column" + (c + 1) : header.cell(c))
                .toList());
    if (rows.size() == 1
        && options.header().isEmpty()
        && !names.stream().allMatch(PLAIN_NAME.asMatchPredicate())
        && isAllSplit
        && !isOwnFile) {
      throw error(
          header,
          "the file has only one line, which does not look like the names of columns; if it is CSV, use header => true or header => false");
    }
    // COPY sets a row apart from the header by more quotes, unless none can be added.
    boolean mayBeRowOfCopy = !evidence.isHeader() && names.stream().allMatch(syntax::needsQuotes);
    // A header such as 0,1 is like a row, and COPY repeats no header.
    boolean isLikeRows =
        columns < 2
            || evidence.startsWithValue()
            || isOwnFile
            || mayBeRowOfCopy
            || hasOnlyValuesOf(below, header);
    // Above text, name,city is hardly a row as well, but A,B may be.
    boolean mayBeCodes = names.stream().anyMatch(name -> name.length() == 1);
    return new CsvLayout(
        syntax,
        names,
        true,
        cells,
        header.end(),
        header.nextLine(),
        isLikeRows ? List.of() : header.cells().subList(0, columns),
        header.quotedCells(),
        !evidence.isHeader() && mayBeCodes,
        evidence.isHeader(),
        keepsEmptyRows(header.start() == 0 && header.filled() == cells),
        doubtsTotals(),
        isOwnFile,
        notes);
  }

  private void requireText(Row header) {
    byte[] bytes = head.latin().getBytes(StandardCharsets.ISO_8859_1);
    try {
      Utf8Validator.check(
          bytes, (int) (header.start() - head.offset()), (int) (header.end() - head.offset()));
    } catch (StowageException e) {
      throw CsvErrors.at(head.url(), header.line(), CsvErrors.encoding(options.encoding(), e));
    }
  }

  /** A second {@code name} becomes {@code name_2}, or the next such name that is free. */
  private List<String> withSuffixes(List<String> written) {
    Set<String> taken = new HashSet<>(written);
    Set<String> seen = new HashSet<>();
    List<String> names = new ArrayList<>();
    for (String name : written) {
      String free = name;
      if (!seen.add(name)) {
        for (int suffix = 2; !taken.add(free); suffix++) {
          free = name + "_" + suffix;
        }
      }
      names.add(free);
    }
    if (!names.equals(written)) {
      notes.add("repeated names of columns get a suffix such as _2");
    }
    return names;
  }

  /** Whether each name is also a value in a row that differs from the header. */
  private static boolean hasOnlyValuesOf(List<Row> below, Row header) {
    return below.stream()
        .filter(row -> !row.withoutEmptyEnd().repeats(header.withoutEmptyEnd()))
        .flatMap(row -> row.cells().stream())
        .collect(Collectors.toSet())
        .containsAll(header.withoutEmptyEnd().cells());
  }

  /** Totals that COPY wrote are rows of a query's result. */
  private boolean doubtsTotals() {
    return !options.deniesHeader() && !isOwnFile && !options.skipFooter().equals(Optional.of(0));
  }

  /**
   * A spreadsheet writes an empty row just as COPY writes a row of NULLs. So such lines are rows in
   * every file that COPY may have written.
   *
   * @param isBareTable whether nothing stands above the table, and its header names each column
   */
  private boolean keepsEmptyRows(boolean isBareTable) {
    boolean mayBeOwnFile =
        isBareTable
            && head.isPlainUtf8()
            && !syntax.trim()
            && options.skipAfterHeader().orElse(0) == 0
            && !rows.isEmpty()
            && endsWithLineFeedAlone(rows.getFirst());
    return options.emptyRows().orElse(options.deniesHeader() || isOwnFile || mayBeOwnFile);
  }

  private boolean endsWithLineFeedAlone(Row row) {
    int end = (int) (row.end() - head.offset());
    return head.latin().startsWith("\n", end - 1) && !head.latin().startsWith("\r", end - 2);
  }

  private StowageException error(Row row, String problem) {
    return CsvErrors.format(head.url(), row.line(), problem);
  }
}
