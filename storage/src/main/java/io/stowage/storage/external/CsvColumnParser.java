package io.stowage.storage.external;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.columns.vector.Vector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.CsvReadOptions;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.TextConventions;
import io.stowage.model.external.ValueConvention;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.type.DataType;
import io.stowage.storage.external.CsvSpelling.Kind;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Parses one column of a CSV file. Values are spelled again as PostgreSQL would, where they differ,
 * and then parsed as COPY parses them. Where the type was inferred, each value must be one that the
 * inference would have accepted, so that {@code 007} is not read as 7, nor a time cut off a date.
 */
final class CsvColumnParser {
  private static final Pattern ZERO_FRACTION = Pattern.compile("(?<=\\d)\\.0*$");

  private static final Pattern PADDING = Pattern.compile("^(?:\\+|(-))?0*(?=\\d)");

  private final ExternalColumn column;
  private final DataType type;
  private final ValueConvention convention;
  private final CsvReadOptions options;
  private final CsvRowReader rows;
  private final int position;
  private final int width;
  private final boolean isNumber;
  private final boolean hasMarkers;

  /** The kinds of plainly written text that are parsed as they are. */
  private final Set<Kind> plainKinds = EnumSet.noneOf(Kind.class);

  /** Whether 1.249 is known to be a fraction. */
  private final boolean trustsPoints;

  private boolean needsRespelling;
  private boolean sawText;

  CsvColumnParser(
      ExternalColumn column,
      TextConventions conventions,
      CsvReadOptions options,
      CsvRowReader rows,
      int position) {
    this.column = column;
    this.type = column.type();

    this.options = options;
    this.rows = rows;
    this.position = position;
    this.width = rows.layout().names().size();
    this.isNumber = CsvColumnTally.isNumber(type);
    this.hasMarkers =
        !options.isOfCopy()
            && (isNumber || type.isDateOrTime())
            && (!column.guessed() || rows.layout().mayHaveMarkers());
    this.convention =
        isNumber
            ? options.decimal().orElse(decimalMark(conventions, column.name(), rows.layout()))
            : options.dateOrder().orElse(conventions.of(column.name()));
    this.trustsPoints = convention.mark() == ValueConvention.DECIMAL_POINT;
    for (Kind kind : Kind.values()) {
      boolean hasPoint = kind == Kind.FRACTION || kind == Kind.LONG_FRACTION;
      if (kind == Kind.TWO_NUMBERS
          ? trustsPoints && suits(type, Kind.FRACTION)
          : suits(type, kind)
              && !(hasPoint && convention.mark() == ValueConvention.DECIMAL_COMMA)) {
        plainKinds.add(kind);
      }
    }
  }

  /** What the sample shows holds only for files with its delimiter. */
  private static ValueConvention decimalMark(
      TextConventions sample, String column, CsvLayout layout) {
    char delimiter = layout.tellingDelimiter();
    ValueConvention shown = sample.of(column);
    if ((shown != ValueConvention.UNDECIDED || !layout.isWrittenByCopy())
        && sample.delimiters().equals(String.valueOf(delimiter))) {
      return shown;
    }
    boolean hasPoints = shown.mark() == ValueConvention.DECIMAL_POINT;
    return delimiter == ',' || (delimiter != ';' && hasPoints)
        ? ValueConvention.PRESUMED_POINT
        : ValueConvention.UNDECIDED;
  }

  /** Whether a type may be inferred for a column that has such a value. */
  static boolean suits(DataType type, Kind kind) {
    boolean isExact = type.equals(CsvColumnTally.EXACT);
    boolean isWide = isExact || type.equals(CsvColumnTally.WIDE);
    return switch (kind) {
      case BOOLEAN -> type.equals(DataType.BOOLEAN);
      case WHOLE -> CsvColumnTally.isNumber(type);
      case LONG_WHOLE -> isWide || type.equals(DataType.BIGINT);
      case WIDE_WHOLE -> isWide;
      case FRACTION, NOT_FINITE, TWO_NUMBERS -> isExact || type.equals(DataType.DOUBLE);
      case LONG_FRACTION -> isExact;
      case DATE -> type.equals(DataType.DATE) || type.equals(DataType.TIMESTAMP);
      case TIMESTAMP -> type.equals(DataType.TIMESTAMP);
      case INSTANT -> type.equals(DataType.TIMESTAMPTZ);
      case BLANK,
          GROUPED_DIGITS,
          NUMBER_OR_LIST,
          DATE_OR_VERSION,
          NUMBER_WITH_UNIT,
          CODE,
          ABBREVIATED_ZONE,
          SHORT_DATE,
          MISSING,
          WORD ->
          false;
    };
  }

  Vector parse(UnparsedCells cells) {
    boolean hasOption =
        isNumber
            ? options.decimal().isPresent()
            : type.isDateOrTime() && options.dateOrder().isPresent();
    if (options.isOfCopy() && !hasOption) {
      return parseAsWritten(cells);
    }
    if (type.equals(DataType.TEXT)) {
      requireText(cells);
    } else if (needsRespelling || !mayParseAsItIs(cells)) {
      return parseRespelled(cells);
    }
    try {
      return DelimitedTextReader.parse(cells, position, width, column.field());
    } catch (StowageException _) {
      needsRespelling = true;
      return parseRespelled(cells);
    }
  }

  private Vector parseAsWritten(UnparsedCells cells) {
    try {
      return DelimitedTextReader.parse(cells, position, width, column.field());
    } catch (StowageException e) {
      for (int cell = position; cell < cells.rows() * width; cell += width) {
        requireValue(cells, cell, cells, cell);
      }
      throw e;
    }
  }

  /** A column is guessed to be TEXT if the first rows had no values in it. */
  private void requireText(UnparsedCells cells) {
    if (!column.guessed() || sawText) {
      return;
    }
    CsvColumnTally tally = new CsvColumnTally();
    tally.add(cells, position, width, rows.layout());
    Optional<DataType> found = tally.type(options, Set.of());
    sawText = found.isPresent();
    if (found.filter(it -> !it.equals(DataType.TEXT)).isPresent()) {
      int cell = position;
      while (cells.isNull(cell)) {
        cell += width;
      }
      throw rows.withLocation(
          cells,
          cell,
          misfit(
              "the first rows have no value in this column, so its type is unknown; give it, as in %s or %s"
                  .formatted(types(found.get()), types(DataType.TEXT))));
    }
  }

  private boolean mayParseAsItIs(UnparsedCells cells) {
    if (!column.guessed() && (isNumber ? trustsPoints : !type.isDateOrTime())) {
      return true;
    }
    for (int cell = position; cell < cells.rows() * width; cell += width) {
      if (!cells.isNull(cell) && !isPlain(cells, cell)) {

        return false;
      }
    }
    return true;
  }

  private boolean isPlain(UnparsedCells cells, int cell) {
    return plainKinds.contains(
        CsvSpelling.plainKindOf(cells.bytes(), cells.start(cell), cells.end(cell)));
  }

  private Vector parseRespelled(UnparsedCells cells) {
    UnparsedCells plain = new UnparsedCells();
    boolean keepsBytes =
        !type.isByteString() || type.kind() == DataType.Kind.TEXT || type.equals(DataType.BYTEA);
    for (int row = 0, cell = position; row < cells.rows(); row++, cell += width) {
      boolean isNull = cells.isNull(cell);
      if (isNull || type.isByteString() || isPlain(cells, cell)) {
        plain.sink().put(cells.bytes(), cells.start(cell), cells.end(cell) - cells.start(cell));
        isNull |= !keepsBytes && isNull(cells.string(cell));
      } else {
        rows.check(cells, cell);
        String text = cells.string(cell);
        isNull = isNull(text);
        try {
          plain.sink().put(isNull ? new byte[0] : respell(text).getBytes(UTF_8));
        } catch (StowageException e) {
          throw rows.withLocation(cells, cell, e);
        }
      }
      plain.endCell(isNull);
      plain.endRow(cells.line(row));
    }
    try {
      return DelimitedTextReader.parse(plain, 0, 1, column.field());
    } catch (StowageException e) {
      for (int row = 0; row < plain.rows(); row++) {
        requireValue(cells, row * width + position, plain, row);
      }
      throw e;
    }
  }

  private void requireValue(UnparsedCells cells, int cell, UnparsedCells plain, int plainCell) {
    rows.check(cells, cell);
    try {
      if (!plain.isNull(plainCell)) {
        var _ = DelimitedTextReader.value(plain, plainCell, column.field());
      }
    } catch (StowageException e) {
      throw rows.withLocation(cells, cell, e);
    }
  }

  /** No number or date is empty or n/a, so here quotes do not keep a cell from being NULL. */
  private boolean isNull(String text) {
    return text.isBlank()
        || text.strip().equals(options.nullText())
        || (hasMarkers && CsvSpelling.isMarker(text.strip()));
  }

  private String respell(String text) {
    boolean isDeclaredDate = type.isDateOrTime() && !column.guessed();
    Optional<String> day =
        isDeclaredDate && !options.isOfCopy()
            ? SpreadsheetDayNumbers.momentOf(text)
            : Optional.empty();
    if (day.isPresent()) {
      requireNoLostZero(text);
      return day.get();
    }
    CsvSpelling spelling =
        isDeclaredDate
            ? CsvDateSpelling.ofDigits(text).orElseGet(() -> CsvSpelling.of(text))
            : CsvSpelling.of(text);
    Kind kind = spelling.kind();
    boolean isOwnSort =
        isNumber ? Kind.NUMBERS.contains(kind) : type.isDateOrTime() && Kind.MOMENTS.contains(kind);
    if (!isOwnSort || spelling.readings().isEmpty()) {
      if (column.guessed() && !suits(type, kind)) {
        throw misfit(text, kind);
      }
      String unpadded = PADDING.matcher(text.strip()).replaceFirst("$1");
      return isNumber && kind == Kind.CODE && !unpadded.equals(text) ? respell(unpadded) : text;
    }
    String plain = readingOf(text, spelling).orElseThrow(() -> doubt(text, spelling));
    if (kind == Kind.SHORT_DATE
        && column.guessed()
        && options.dateOrder().isEmpty()
        && CsvDateTally.isInDoubt(text, plain)) {
      throw misfit(
          "\"%s\" may be a code, or a date of either century; with date_order its year is from 1970 to 2069, or keep the text with %s"
              .formatted(text, types(DataType.TEXT)));
    }
    if (type.isInteger()) {
      plain = ZERO_FRACTION.matcher(plain).replaceFirst("");
    }
    if (column.guessed() && !suits(type, kindOfReading(kind, plain))) {
      throw misfit(text, kind);
    }
    return plain;
  }

  /** A spreadsheet that takes 040326 for a number saves it as 40326. */
  private void requireNoLostZero(String dayNumber) {
    if (options
        .dateOrder()
        .flatMap(
            order ->
                CsvDateSpelling.ofDigits("0" + dayNumber.strip())
                    .flatMap(date -> date.under(order)))
        .isPresent()) {
      throw misfit(
          "\"%s\" may be a spreadsheet's day number, or a date that has lost its first zero; mend the value, leave out date_order for day numbers, or keep the text with %s"
              .formatted(dayNumber, types(DataType.TEXT)));
    }
  }

  private Optional<String> readingOf(String text, CsvSpelling spelling) {
    Kind kind = spelling.kind();
    if (convention.mark() != convention) {
      return spelling
          .under(convention.mark())
          .filter(_ -> kind != Kind.TWO_NUMBERS || text.contains(trustsPoints ? "." : ","));
    }
    if (isNumber
        && convention == ValueConvention.UNDECIDED
        && rows.layout().tellingDelimiter() == ',') {
      // Between commas, "1,2" is as likely to be a list.
      return spelling.under(ValueConvention.DECIMAL_POINT).filter(_ -> kind != Kind.TWO_NUMBERS);
    }
    if (isNumber || options.dateOrder().isPresent()) {
      return spelling.under(convention);
    }
    return spelling.under(spelling.usual().orElse(convention));
  }

  private Kind kindOfReading(Kind kind, String plain) {
    if (kind == Kind.SHORT_DATE || kind == Kind.DATE_OR_VERSION) {
      return CsvSpelling.of(plain).kind();
    }
    boolean mayBeCode =
        (kind == Kind.GROUPED_DIGITS || kind == Kind.NUMBER_OR_LIST)
            && !suits(type, Kind.FRACTION)
            && options.decimal().isEmpty();
    return isNumber && kind != Kind.NOT_FINITE && !mayBeCode
        ? CsvNumberSpelling.kindOf(plain)
        : kind;
  }

  private StowageException doubt(String text, CsvSpelling spelling) {
    boolean isAmbiguous =
        spelling.evidence().isEmpty() && (isNumber || options.dateOrder().isEmpty());
    String problem =
        isNumber
            ? isAmbiguous
                ? "may have a decimal mark or a mark between thousands"
                : "does not have the decimal mark that is expected, which is a "
                    + (convention.mark() == ValueConvention.DECIMAL_COMMA ? "comma" : "point")
            : isAmbiguous
                ? "may be a date whose order of day, month and year is not known"
                : "is a date with another order of day and month than is expected";
    String choices =
        isNumber
            ? "decimal => ',' or decimal => '.'"
            : spelling.kind() == Kind.SHORT_DATE
                ? "date_order => 'dmy', date_order => 'mdy' or date_order => 'ymd'"
                : "date_order => 'dmy' or date_order => 'mdy'";
    return misfit(
        "\"%s\" %s; use %s, or keep the text with %s"
            .formatted(text, problem, choices, types(DataType.TEXT)));
  }

  private StowageException misfit(String text, Kind kind) {
    String advice =
        switch (kind) {
          case NUMBER_WITH_UNIT -> "take away the unit or sign beside it";
          case GROUPED_DIGITS -> "if these are thousands, use decimal => ','";
          case NUMBER_OR_LIST -> "if these are thousands, use decimal => '.'";
          case DATE, TIMESTAMP, ABBREVIATED_ZONE ->
              type.equals(DataType.TIMESTAMPTZ) || kind == Kind.ABBREVIATED_ZONE
                  ? "its time zone is missing or in doubt, so say that PostgreSQL's reading in the session's zone will do with "
                      + types(DataType.TIMESTAMPTZ)
                  : "give a type that suits all, as in " + types(DataType.TIMESTAMP);
          case INSTANT -> "it has a time zone, so use " + types(DataType.TIMESTAMPTZ);
          case NOT_FINITE -> "give a type that suits all, as in " + types(DataType.DOUBLE);
          case FRACTION, TWO_NUMBERS, LONG_WHOLE, WIDE_WHOLE, LONG_FRACTION ->
              "give a type that keeps its digits, as in " + types("NUMERIC");
          case BLANK, BOOLEAN, WHOLE, CODE, DATE_OR_VERSION, SHORT_DATE, MISSING, WORD ->
              "mend the value";
        };
    return misfit(
        "\"%.60s\" is no %s, which the column is taken to be; %s, or keep the text with %s"
            .formatted(
                text,
                kind == Kind.NUMBER_WITH_UNIT ? "number" : type,
                advice,
                types(DataType.TEXT)));
  }

  private static StowageException misfit(String message) {
    return new StowageException(SqlState.INVALID_TEXT_REPRESENTATION, message);
  }

  private String types(Object wanted) {
    return "types => '%s %s'"
        .formatted(SqlIdentifiers.quote(column.name()).replace("'", "''"), wanted);
  }
}
