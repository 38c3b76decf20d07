package io.stowage.storage.external;

import static io.stowage.model.external.ValueConvention.DAY_FIRST;
import static io.stowage.model.external.ValueConvention.DECIMAL_COMMA;
import static io.stowage.model.external.ValueConvention.DECIMAL_POINT;
import static io.stowage.model.external.ValueConvention.MONTH_FIRST;
import static io.stowage.model.external.ValueConvention.UNDECIDED;

import io.stowage.model.external.CsvReadOptions;
import io.stowage.model.external.ValueConvention;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.storage.external.CsvSpelling.Kind;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Counts the sorts of text in a column of CSV, over any number of files, and chooses its type.
 *
 * <p>A column that is nearly all numbers or dates gets their type. Whoever reads the {@code n/a}
 * among them then fails with its line, where TEXT would make 9 greater than 120 without a word.
 */
@SuppressWarnings("EnumOrdinal") // A count is raised for each cell, and is never stored.
public final class CsvColumnTally {
  /** The type of numbers that a DOUBLE would change. They are read without rounding. */
  public static final DataType EXACT = NumericType.PLAIN;

  static final DataType WIDE = DataType.decimal(CsvNumberSpelling.MOST_DIGITS, 0);

  /** After so many words in a row, the rest of a batch is taken to be words too. */
  private static final int WORDS_OF_A_TEXT = 32;

  private final long[] counts = new long[Kind.values().length];
  private final Set<ValueConvention> evidence = EnumSet.noneOf(ValueConvention.class);

  /** The conventions under which one of the {@link Kind#TWO_NUMBERS} is a fraction. */
  private final Set<ValueConvention> fractionsUnder = EnumSet.noneOf(ValueConvention.class);

  /** Those of the column's files. Files that differ in it may differ in their decimal marks too. */
  private final Set<Character> delimiters = new HashSet<>();

  /**
   * Between commas, "1,2" may be a list. It chooses no reading, but puts other columns in doubt.
   */
  private boolean mayHaveDecimalCommas;

  private boolean isPlain = true;
  private boolean mayBeDays = true;
  private Optional<String> firstDay = Optional.empty();
  private Optional<String> firstText = Optional.empty();
  private Optional<String> firstSpaced = Optional.empty();

  /** Counts one column of rows that have {@code width} cells each. */
  void add(UnparsedCells cells, int column, int width, char delimiter) {
    // A column that has had only words is merely glanced at.
    int words = count(Kind.WORD) > 0 && count(Kind.WORD) == filled() ? WORDS_OF_A_TEXT - 4 : 0;
    boolean sawPoint = false;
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
        kind = add(cells.string(cell), delimiter);
        words = kind == Kind.WORD || kind == Kind.CODE ? words + 1 : 0;
        continue;
      }
      counts[kind.ordinal()]++;
      sawPoint |= kind == Kind.FRACTION || kind == Kind.LONG_FRACTION;
      if (kind == Kind.TWO_NUMBERS) {
        fractionsUnder.add(DECIMAL_POINT);
      }
      words = kind == Kind.WORD ? words : 0;
    }
    if (sawPoint) {
      evidence.add(DECIMAL_POINT);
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
    mayBeDays = mayBeDays && SpreadsheetDayNumbers.isLikelyDay(bytes, from, to);
    if (mayBeDays && firstDay.isEmpty()) {
      firstDay =
          Optional.of("%.40s in line %d".formatted(cells.string(cell), cells.line(cell / width)));
    }
  }

  /** If both its name and all its numbers suggest a spreadsheet's days, the first with its line. */
  public Optional<String> dayNumber(String columnName) {
    return firstDay.filter(
        _ -> mayBeDays && isNumbers() && SpreadsheetDayNumbers.suggestsDates(columnName));
  }

  private Kind add(String text, char delimiter) {
    CsvSpelling spelling = CsvSpelling.of(text);
    Kind kind = spelling.kind();
    counts[kind.ordinal()]++;
    isPlain = false;
    if (kind == Kind.TWO_NUMBERS) {
      fractionsUnder.add(text.contains(".") ? DECIMAL_POINT : DECIMAL_COMMA);
    } else if (delimiter == ',' && spelling.evidence().equals(Optional.of(DECIMAL_COMMA))) {
      mayHaveDecimalCommas = true;
    } else {
      spelling.evidence().ifPresent(evidence::add);
    }
    if (firstText.isEmpty()
        && (kind == Kind.WORD || kind == Kind.CODE || kind == Kind.GROUPED_DIGITS)) {
      firstText = Optional.of("%.40s".formatted(text));
    }
    return kind;
  }

  public Set<Character> delimiters() {
    return Set.copyOf(delimiters);
  }

  public void addAll(CsvColumnTally other) {
    Arrays.setAll(counts, kind -> counts[kind] + other.counts[kind]);
    evidence.addAll(other.evidence);
    fractionsUnder.addAll(other.fractionsUnder);
    delimiters.addAll(other.delimiters);

    mayHaveDecimalCommas |= other.mayHaveDecimalCommas;
    isPlain &= other.isPlain;
    mayBeDays &= other.mayBeDays;
    firstDay = firstDay.or(() -> other.firstDay);
    firstText = firstText.or(() -> other.firstText);
    firstSpaced = firstSpaced.or(() -> other.firstSpaced);
  }

  /** The type of texts that are all written as PostgreSQL would, such as the names of folders. */
  static DataType plainTypeOf(Set<String> texts) {
    CsvColumnTally tally = new CsvColumnTally();
    texts.forEach(text -> tally.add(text, ','));
    DataType type = tally.type(DECIMAL_POINT).orElse(DataType.TEXT);
    boolean suitsAll =
        !type.equals(EXACT)
            && texts.stream()
                .allMatch(
                    text ->
                        CsvSpelling.parses(type, text)
                            && CsvColumnParser.suits(type, CsvSpelling.of(text).kind()));
    return suitsAll ? type : DataType.TEXT;
  }

  static boolean isNumber(DataType type) {
    return type.isInteger() || type.isFloatingPoint() || type.kind() == DataType.Kind.DECIMAL;
  }

  /** The conventions that some columns of numbers and dates show. */
  public static Set<ValueConvention> evidenceIn(Collection<CsvColumnTally> columns) {
    Set<ValueConvention> all = EnumSet.noneOf(ValueConvention.class);
    columns.stream()
        .filter(column -> column.isNumbers() || column.isMoments())
        .forEach(column -> all.addAll(column.evidence));
    if (columns.stream().anyMatch(column -> column.mayHaveDecimalCommas && column.isNumbers())) {
      all.add(DECIMAL_COMMA);
    }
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
      return options
          .dateOrder()
          .or(() -> shown(evidence, DAY_FIRST, MONTH_FIRST))
          .filter(_ -> type.isDateOrTime())
          .orElse(UNDECIDED);
    }
    boolean mayHaveCommas =
        others.contains(DECIMAL_COMMA)
            || (delimiters.equals(Set.of(';')) && !others.contains(DECIMAL_POINT));
    return options
        .decimal()
        .or(() -> shown(evidence, DECIMAL_POINT, DECIMAL_COMMA))
        .orElse(mayHaveCommas ? UNDECIDED : ValueConvention.PRESUMED_POINT);
  }

  private static Optional<ValueConvention> shown(
      Set<ValueConvention> evidence, ValueConvention one, ValueConvention other) {
    List<ValueConvention> both = Stream.of(one, other).filter(evidence::contains).toList();
    return both.size() == 2 ? Optional.of(UNDECIDED) : both.stream().findAny();
  }

  /** Empty if it has no values. */
  public Optional<DataType> type(CsvReadOptions options, Set<ValueConvention> others) {
    return type(convention(DataType.DOUBLE, options, others));
  }

  Optional<DataType> type(ValueConvention decimalMark) {
    if (filled() == 0) {
      return Optional.empty();
    }
    if (isNumbers()) {
      return Optional.of(numberType(decimalMark));
    }
    if (isMoments()) {
      return Optional.of(
          count(Kind.INSTANT) > 0
              ? DataType.TIMESTAMPTZ
              : count(Kind.TIMESTAMP) > 0 ? DataType.TIMESTAMP : DataType.DATE);
    }
    return Optional.of(count(Kind.BOOLEAN) == filled() ? DataType.BOOLEAN : DataType.TEXT);
  }

  private DataType numberType(ValueConvention decimalMark) {
    boolean hasFractions =
        fractions() + count(Kind.NOT_FINITE) > 0
            || ((decimalMark == UNDECIDED || decimalMark == ValueConvention.PRESUMED_POINT)
                ? !fractionsUnder.isEmpty()
                : fractionsUnder.contains(decimalMark));
    if (!hasFractions) {
      return count(Kind.WIDE_WHOLE) > 0 ? WIDE : DataType.BIGINT;
    }
    return count(Kind.LONG_FRACTION) + count(Kind.LONG_WHOLE) + count(Kind.WIDE_WHOLE) > 0
        ? EXACT
        : DataType.DOUBLE;
  }

  /** Whole numbers need a greater share than fractions, since many ids and postcodes are such. */
  private boolean isNumbers() {
    long numbers = count(Kind.NUMBERS);
    long others = filled() - numbers - count(Kind.MISSING);
    long sure = numbers - count(Kind.GROUPED_DIGITS) - count(Kind.NOT_FINITE);
    if (count(Kind.CODE) > 0 || sure == 0) {
      return count(Kind.NOT_FINITE) == filled();
    }
    return fractions() > 0 ? numbers > others : numbers >= 3 * others;
  }

  private boolean isMoments() {
    long moments = count(Kind.MOMENTS);
    long others = filled() - moments - count(Kind.MISSING);
    return moments > count(Kind.SHORT_DATE) + count(Kind.DATE_OR_VERSION)
        ? moments > others
        : moments > 0 && moments >= 9 * others;
  }

  private long fractions() {
    return count(Kind.FRACTION) + count(Kind.LONG_FRACTION);
  }

  /** Whether every value that was counted is of the column's type, and needs no check. */
  public boolean isPlain() {
    long numbers = count(Kind.NUMBERS);
    long instants = count(Kind.INSTANT);
    return isPlain
        && (numbers == filled()
            || instants == filled()
            || count(Kind.BOOLEAN) == filled()
            || (instants == 0 && count(Kind.MOMENTS) == filled()));
  }

  /** Whether another convention would have read one of its values otherwise, or not at all. */
  public boolean dependsOnConvention() {
    return !evidence.isEmpty() || !fractionsUnder.isEmpty() || (!isPlain && isMoments());
  }

  /** For a column of TEXT, what a user might not expect. */
  public Optional<String> remarkOnText() {
    return firstText
        .filter(_ -> count(Kind.NUMBERS) + count(Kind.MOMENTS) + count(Kind.CODE) > 0)
        .map("is TEXT, because of values such as \"%s\""::formatted)
        .or(
            () ->
                firstSpaced.map(
                    "keeps the spaces around values such as \"%s\"; trim => true drops them"
                        ::formatted));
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
