package io.stowage.storage.external;

import static io.stowage.model.external.ValueConvention.DECIMAL_COMMA;
import static io.stowage.model.external.ValueConvention.DECIMAL_POINT;
import static io.stowage.model.external.ValueConvention.UNDECIDED;

import io.stowage.model.external.CsvReadOptions;
import io.stowage.model.external.ValueConvention;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.storage.external.CsvSpelling.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Counts the sorts of text in a column of CSV, over any number of files, and chooses its type.
 *
 * <p>A column gets a type only if each of its values has exactly one reading in it. Any other is
 * TEXT, which changes no value, and {@link #remarks} says why.
 */
@SuppressWarnings("EnumOrdinal") // A count is raised for each cell, and is never stored.
public final class CsvColumnTally {
  /** The type of decimals. They are read without rounding. */
  public static final DataType EXACT = NumericType.PLAIN;

  static final DataType WIDE = DataType.decimal(CsvNumberSpelling.MOST_DIGITS, 0);

  /** After so many words in a row, the rest of a batch is taken to be words too. */
  private static final int WORDS_OF_A_TEXT = 32;

  private static final Set<Kind> NUMBERS = EnumSet.range(Kind.WHOLE, Kind.NUMBER_OR_LIST);

  private final long[] counts = new long[Kind.values().length];
  private final Map<Kind, String> examples = new EnumMap<>(Kind.class);
  private final CsvNumberTally numbers = new CsvNumberTally();
  private final CsvDateTally dates = new CsvDateTally();

  /** Those of the column's files. Files that differ in it may differ in their decimal marks too. */
  private final Set<Character> delimiters = new HashSet<>();

  private boolean isPlain = true;
  private boolean mayBeDays = true;
  private Optional<String> firstDay = Optional.empty();
  private Optional<String> firstSpaced = Optional.empty();

  /** Counts one column of rows that have {@code width} cells each. */
  void add(UnparsedCells cells, int column, int width, CsvLayout layout) {
    char delimiter = layout.tellingDelimiter();
    // A column that has had only words is merely glanced at.
    int words = count(Kind.WORD) > 0 && count(Kind.WORD) == filled() ? WORDS_OF_A_TEXT - 4 : 0;
    delimiters.add(delimiter);
    for (int cell = column; cell < cells.rows() * width; cell += width) {
      if (cells.isNull(cell)) {
        continue;
      }
      glanceAt(cells, cell, width);
      Kind kind =
          words >= WORDS_OF_A_TEXT
              ? Kind.WORD
              : CsvSpelling.plainKindOf(cells.bytes(), cells.start(cell), cells.end(cell));
      if (kind == null) {
        kind = add(cells.string(cell), delimiter, layout.mayHaveMarkers());
        words = kind == Kind.WORD || kind == Kind.CODE ? words + 1 : 0;
        continue;
      }
      if (counts[kind.ordinal()]++ == 0) {
        examples.put(kind, cells.string(cell));
      }
      if (kind == Kind.FRACTION || kind == Kind.LONG_FRACTION || kind == Kind.TWO_NUMBERS) {
        numbers.addPlainFraction(kind, cells.bytes(), cells.start(cell), cells.end(cell));
      }
      words = kind == Kind.WORD ? words : 0;
    }
  }

  private void glanceAt(UnparsedCells cells, int cell, int width) {
    byte[] bytes = cells.bytes();
    int from = cells.start(cell);
    int to = cells.end(cell);
    if (from == to) {
      return;
    }
    if (firstSpaced.isEmpty() && (bytes[from] == ' ' || bytes[to - 1] == ' ')) {
      firstSpaced = Optional.of("%.40s".formatted(cells.string(cell)));
    }
    mayBeDays =
        mayBeDays
            && (SpreadsheetDayNumbers.isLikelyDay(bytes, from, to)
                || CsvSpelling.isMarker(cells.string(cell)));
    if (mayBeDays && firstDay.isEmpty() && SpreadsheetDayNumbers.isLikelyDay(bytes, from, to)) {
      firstDay =
          Optional.of("%.40s in line %d".formatted(cells.string(cell), cells.line(cell / width)));
    }
  }

  /** If both its name and all its numbers suggest a spreadsheet's days, the first with its line. */
  public Optional<String> dayNumber(String columnName) {
    return dayNumber().filter(_ -> SpreadsheetDayNumbers.suggestsDates(columnName));
  }

  private Optional<String> dayNumber() {
    return firstDay.filter(_ -> mayBeDays && strays(NUMBERS) == 0);
  }

  private Kind add(String text, char delimiter, boolean mayBeMarker) {
    CsvSpelling spelling = CsvSpelling.of(text);
    Kind kind = spelling.kind() == Kind.MISSING && !mayBeMarker ? Kind.WORD : spelling.kind();
    isPlain = false;
    if (NUMBERS.contains(kind)) {
      numbers.add(text, spelling, delimiter);
    } else if (Kind.MOMENTS.contains(kind)) {
      dates.add(text, spelling);
    }
    if (kind == Kind.SHORT_DATE) {
      // It may have a time and a zone.
      kind = CsvSpelling.of(spelling.readings().values().iterator().next()).kind();
    }
    if (counts[kind.ordinal()]++ == 0) {
      examples.put(kind, "%.40s".formatted(text));
    }
    return kind;
  }

  public Set<Character> delimiters() {
    return Set.copyOf(delimiters);
  }

  public void addAll(CsvColumnTally other) {
    Arrays.setAll(counts, kind -> counts[kind] + other.counts[kind]);
    other.examples.forEach(examples::putIfAbsent);
    numbers.addAll(other.numbers);
    dates.addAll(other.dates);
    delimiters.addAll(other.delimiters);
    isPlain &= other.isPlain;
    mayBeDays &= other.mayBeDays;
    firstDay = firstDay.or(() -> other.firstDay);
    firstSpaced = firstSpaced.or(() -> other.firstSpaced);
  }

  /** The type of texts that are all written as PostgreSQL would, such as the names of folders. */
  static DataType plainTypeOf(Set<String> texts) {
    CsvColumnTally tally = new CsvColumnTally();
    texts.forEach(text -> tally.add(text, ',', true));
    DataType found = tally.type(new CsvReadOptions(Map.of()), Set.of()).orElse(DataType.TEXT);
    DataType type = found.equals(EXACT) ? DataType.DOUBLE : found;
    boolean suitsAll =
        texts.stream()
            .allMatch(
                text ->
                    CsvSpelling.parses(type, text)
                        && CsvColumnParser.suits(type, CsvSpelling.of(text).kind()));
    return suitsAll ? type : DataType.TEXT;
  }

  static boolean isNumber(DataType type) {
    return type.isInteger() || type.isFloatingPoint() || type.kind() == DataType.Kind.DECIMAL;
  }

  /** The decimal marks that some columns of numbers show. */
  public static Set<ValueConvention> evidenceIn(Collection<CsvColumnTally> columns) {
    Set<ValueConvention> all = EnumSet.noneOf(ValueConvention.class);
    columns.stream()
        .filter(CsvColumnTally::isMostlyNumbers)
        .forEach(column -> column.numbers.addEvidenceTo(all));
    return all;
  }

  /**
   * How the column's values are read as a type. An option decides, or else its own values.
   *
   * @param others what all columns show. That never chooses a reading, but tells a file from a
   *     clean one, in which 1.234 is a fraction.
   */
  public ValueConvention convention(
      DataType type, CsvReadOptions options, Set<ValueConvention> others) {
    if (!isNumber(type)) {
      return type.isDateOrTime() ? options.dateOrder().orElse(dates.order()) : UNDECIDED;
    }
    boolean mayHaveCommas =
        others.contains(DECIMAL_COMMA)
            || (delimiters.equals(Set.of(';')) && !others.contains(DECIMAL_POINT));
    return options
        .decimal()
        .or(numbers::shownMark)
        .orElse(mayHaveCommas ? UNDECIDED : ValueConvention.PRESUMED_POINT);
  }

  /** Empty if it has no values. */
  public Optional<DataType> type(CsvReadOptions options, Set<ValueConvention> others) {
    if (filled() == 0) {
      return Optional.empty();
    }
    if (doubt(options, others).isPresent()) {
      return Optional.of(DataType.TEXT);
    }
    if (isMostlyNumbers()) {
      return Optional.of(numberType(convention(EXACT, options, others)));
    }
    if (isMostlyMoments()) {
      return Optional.of(
          count(Kind.INSTANT) > 0
              ? DataType.TIMESTAMPTZ
              : count(Kind.TIMESTAMP) > 0 ? DataType.TIMESTAMP : DataType.DATE);
    }
    return Optional.of(count(Kind.BOOLEAN) == filled() ? DataType.BOOLEAN : DataType.TEXT);
  }

  private DataType numberType(ValueConvention mark) {
    if (!hasFractions(mark)) {
      return count(Kind.WIDE_WHOLE) > 0 ? WIDE : DataType.BIGINT;
    }
    boolean isFloat = numbers.hasExponent() || count(Kind.NOT_FINITE) > 0;
    boolean isLong =
        count(Kind.LONG_FRACTION) + count(Kind.LONG_WHOLE) + count(Kind.WIDE_WHOLE) > 0;
    return isFloat && !isLong ? DataType.DOUBLE : EXACT;
  }

  private boolean hasFractions(ValueConvention mark) {
    return fractions() + count(Kind.NOT_FINITE) > 0 || numbers.hasFractionsUnder(mark);
  }

  /** Why a column that looks like numbers or dates is not read as such. */
  private Optional<String> doubt(CsvReadOptions options, Set<ValueConvention> others) {
    if (!isMostlyNumbers() && !isMostlyMoments()) {
      return count(Kind.NUMBERS) + count(Kind.MOMENTS) + count(Kind.CODE) == 0
          ? Optional.empty()
          : exampleOf(EnumSet.of(Kind.CODE))
              .or(() -> strayAmong(count(Kind.NUMBERS) > 0 ? NUMBERS : Kind.MOMENTS))
              .or(() -> exampleOf(NUMBERS))
              .map("of values such as \"%s\""::formatted);
    }
    // Whoever allows bad lines wants the few odd values set aside.
    return strayAmong(isMostlyNumbers() ? NUMBERS : Kind.MOMENTS)
        .filter(_ -> options.maxBadLines() == 0)
        .map("of values such as \"%s\""::formatted)
        .or(() -> isMostlyNumbers() ? doubtOfNumbers(options, others) : doubtOfMoments(options));
  }

  private Optional<String> doubtOfNumbers(CsvReadOptions options, Set<ValueConvention> others) {
    if (options.decimal().isPresent()) {
      return Optional.empty();
    }
    ValueConvention mark = convention(EXACT, options, others);
    if (numbers.countsSections()) {
      return Optional.of(
          "values such as 1.1 and 1.10 differ as versions, but not as numbers; decimal => '.' makes them numbers");
    }
    String settle = "; settle it with decimal => '.' or decimal => ','";
    // A file with another delimiter than the rest has its own mark, so only its reader can tell.
    if (delimiters.size() == 1 && numbers.isInDoubtUnder(mark)) {
      return Optional.of("its decimal mark is in doubt" + settle);
    }
    return exampleOf(EnumSet.of(Kind.GROUPED_DIGITS, Kind.NUMBER_OR_LIST))
        .filter(_ -> !hasFractions(mark))
        .map(it -> "\"%s\" may be a code, a list or a number%s".formatted(it, settle));
  }

  private Optional<String> doubtOfMoments(CsvReadOptions options) {
    if (count(Kind.ABBREVIATED_ZONE) > 0
        || (count(Kind.INSTANT) > 0 && count(Kind.INSTANT) < count(Kind.MOMENTS))) {
      return exampleOf(
              EnumSet.of(Kind.DATE, Kind.TIMESTAMP, Kind.ABBREVIATED_ZONE, Kind.DATE_OR_VERSION))
          .map("the time zone of \"%s\" is missing or in doubt"::formatted);
    }
    if (options.dateOrder().isPresent()) {
      return Optional.empty();
    }
    if (dates.isOrderInDoubt() || count(Kind.DATE_OR_VERSION) == count(Kind.MOMENTS)) {
      return exampleOf(Kind.MOMENTS)
          .map(
              "the order of day, month and year in values such as \"%s\" is in doubt; settle it with date_order => 'dmy', 'mdy' or 'ymd'"
                  ::formatted);
    }
    return Optional.of(
            "the century of its years is in doubt; with date_order they are from 1970 to 2069")
        .filter(_ -> dates.isCenturyInDoubt());
  }

  /** Whole numbers need a greater share than fractions, since many ids and postcodes are such. */
  private boolean isMostlyNumbers() {
    long all = count(NUMBERS);
    long sure = all - count(Kind.GROUPED_DIGITS) - count(Kind.NOT_FINITE);
    if (count(Kind.CODE) > 0 || sure == 0) {
      return count(Kind.NOT_FINITE) == filled();
    }
    return fractions() > 0 ? all > strays(NUMBERS) : all >= 3 * strays(NUMBERS);
  }

  private boolean isMostlyMoments() {
    return count(Kind.MOMENTS) > strays(Kind.MOMENTS);
  }

  /** The values that are neither of these kinds nor markers of NULL. */
  private long strays(Set<Kind> kinds) {
    return filled() - count(kinds) - count(Kind.MISSING);
  }

  private Optional<String> strayAmong(Set<Kind> kinds) {
    Set<Kind> others = EnumSet.complementOf(EnumSet.of(Kind.BLANK, Kind.MISSING));
    others.removeAll(kinds);
    return exampleOf(others);
  }

  private Optional<String> exampleOf(Set<Kind> kinds) {
    return examples.entrySet().stream()
        .filter(example -> kinds.contains(example.getKey()))
        .map(Map.Entry::getValue)
        .findFirst();
  }

  private long fractions() {
    return count(Kind.FRACTION) + count(Kind.LONG_FRACTION);
  }

  /** Whether every value that was counted is of the column's type, and needs no check. */
  public boolean isPlain() {
    long instants = count(Kind.INSTANT);
    return isPlain
        && (count(NUMBERS) == filled()
            || instants == filled()
            || count(Kind.BOOLEAN) == filled()
            || (instants == 0 && count(Kind.MOMENTS) == filled()));
  }

  /**
   * What a user might not expect of the column, each as the rest of a sentence about it.
   *
   * @param isDeclared whether the user gave it the type
   */
  public List<String> remarks(
      DataType type, boolean isDeclared, CsvReadOptions options, Set<ValueConvention> others) {
    if (type.equals(DataType.TEXT)) {
      return doubt(options, others)
          .map("is TEXT, because "::concat)
          .or(
              () ->
                  firstSpaced.map(
                      "keeps the spaces around values such as \"%s\"; trim => true drops them"
                          ::formatted))
          .filter(_ -> !isDeclared)
          .stream()
          .toList();
    }
    List<String> remarks = new ArrayList<>();
    if (isNumber(type) ? numbers.dependsOnMark() : !isPlain) {
      switch (convention(type, options, others)) {
        case DECIMAL_COMMA, PRESUMED_COMMA -> remarks.add("has decimal commas");
        case DAY_FIRST -> remarks.add("has the day before the month");
        case MONTH_FIRST -> remarks.add("has the month before the day");
        case YEAR_FIRST -> remarks.add("has the year first");
        case UNDECIDED, PRESUMED_POINT, DECIMAL_POINT -> {}
      }
    }
    if (type.isDateOrTime() && dates.hasShortYears()) {
      remarks.add("has years of two digits, which are taken to be from 1970 to 2069");
    }
    if (isNumber(type) || type.isDateOrTime()) {
      exampleOf(EnumSet.of(Kind.MISSING))
          .ifPresent(it -> remarks.add("has NULL for markers such as \"%s\"".formatted(it)));
    }
    if (!isDeclared && dayNumber().isPresent()) {
      remarks.add(
          "has numbers such as %s; if they are a spreadsheet's dates, give it the type DATE"
              .formatted(dayNumber().get()));
    }
    return remarks;
  }

  private long filled() {
    return Arrays.stream(counts).sum() - count(Kind.BLANK);
  }

  private long count(Kind kind) {
    return counts[kind.ordinal()];
  }

  private long count(Set<Kind> kinds) {
    return kinds.stream().mapToLong(this::count).sum();
  }
}
