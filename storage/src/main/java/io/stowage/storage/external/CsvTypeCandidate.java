package io.stowage.storage.external;

import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The types that a CSV column may be inferred to have, the narrowest first. Each accepts less than
 * its type's parser does: the parser would, for example, let a DATE drop a time of day.
 */
enum CsvTypeCandidate {
  BOOLEAN(DataType.BOOLEAN, "true|false|t|f"),
  BIGINT(DataType.BIGINT, "{whole}"),
  DECIMAL(DataType.decimal(DataType.MAX_PRECISION, 0), "{whole}"),
  DOUBLE(
      DataType.DOUBLE,
      "(?:{whole}(?:\\.\\d*+)?|[+-]?\\.\\d++)(?:e[+-]?\\d++)?|[+-]?(?:nan|inf|infinity)"),
  DATE(DataType.DATE, "{day}"),
  TIMESTAMP(DataType.TIMESTAMP, "{day}(?:[T ]\\d\\d:\\d\\d[:.\\d]*+Z?)?");

  /** Digits with a leading zero are a code, not a number. */
  private static final String WHOLE = "[+-]?(?:0|[1-9]\\d*+)";

  /** A DOUBLE tells apart all numbers of so many digits. */
  private static final int SAFE_DIGITS = 15;

  private static final String DAY = "\\d{4}-\\d\\d-\\d\\d";

  @SuppressWarnings("ImmutableEnumChecker") // It is a record of values.
  private final DataType type;

  private final Pattern shape;

  CsvTypeCandidate(DataType type, String shape) {
    this.type = type;
    this.shape =
        Pattern.compile(
            " *(?:" + shape.replace("{whole}", WHOLE).replace("{day}", DAY) + ") *",
            Pattern.CASE_INSENSITIVE);
  }

  DataType type() {
    return type;
  }

  /**
   * Returns the types that match all of a column's cells, or an empty result if the column has only
   * NULLs.
   */
  static Optional<Set<CsvTypeCandidate>> matchingAll(UnparsedCells cells, int column, int width) {
    EnumSet<CsvTypeCandidate> left = EnumSet.allOf(CsvTypeCandidate.class);
    CsvTypeCandidate narrowest = null;
    for (int cell = column; cell < cells.rows() * width; cell += width) {
      // After one value, each remaining type accepts all that the narrower ones do, so it is enough
      // to test the narrowest. But a DOUBLE does not hold every long whole number.
      if (!cells.isNull(cell)
          && (narrowest == null
              || !narrowest.matchesOnFastPath(cells, cell)
              || (left.contains(DOUBLE) && isLong(cells, cell)))) {
        String text = cells.string(cell);
        left.removeIf(candidate -> !candidate.matches(text));
        if (left.isEmpty()) {
          return Optional.of(left);
        }
        narrowest = left.iterator().next();
      }
    }
    return narrowest == null ? Optional.empty() : Optional.of(left);
  }

  /**
   * Returns the narrowest type that matches all the texts, if there are any texts and such a type.
   */
  static Optional<CsvTypeCandidate> narrowestFor(Set<String> texts) {
    return EnumSet.allOf(CsvTypeCandidate.class).stream()
        .filter(candidate -> !texts.isEmpty() && texts.stream().allMatch(candidate::matches))
        .findFirst();
  }

  /** The first of a column's cells that would have kept this type from being inferred, or -1. */
  static int firstMisfit(DataType type, UnparsedCells cells, int column, int width) {
    for (CsvTypeCandidate candidate : values()) {
      if (candidate.type.equals(type)) {
        for (int cell = column; cell < cells.rows() * width; cell += width) {
          if (!cells.isNull(cell)
              && !candidate.matchesOnFastPath(cells, cell)
              && !candidate.matches(cells.string(cell))) {
            return cell;
          }
        }
      }
    }
    return -1;
  }

  private static boolean isLong(UnparsedCells cells, int cell) {
    return cells.end(cell) - cells.start(cell) > SAFE_DIGITS;
  }

  private boolean matchesOnFastPath(UnparsedCells cells, int cell) {
    if (this == DOUBLE && isLong(cells, cell)) {
      return false;
    }
    byte[] bytes = cells.bytes();
    int to = cells.end(cell);
    if (FastValueParser.read(type, bytes, cells.start(cell), to) == FastValueParser.NOT_PARSED) {
      return false;
    }
    int first = cells.start(cell) + (bytes[cells.start(cell)] == '-' ? 1 : 0);
    return bytes[first] != '0' || first + 1 == to || bytes[first + 1] == '.';
  }

  private boolean matches(String cell) {
    try {
      return shape.matcher(cell).matches()
          && switch (ValueTextFormat.parse(type, cell)) {
            case Value.Real(double real) -> keepsDigits(real, cell.strip());
            case Value other -> !other.equals(Value.NULL);
          };
    } catch (StowageException | NumberFormatException _) {
      return false;
    }
  }

  /** Whether a text is a way to print the DOUBLE nearest to it, so that no digit is lost. */
  private static boolean keepsDigits(double nearest, String text) {
    if (text.length() <= SAFE_DIGITS || !Double.isFinite(nearest)) {
      return true;
    }
    BigDecimal written = new BigDecimal(text).stripTrailingZeros();
    return written.compareTo(BigDecimal.valueOf(nearest)) == 0
        || written.compareTo(
                new BigDecimal(nearest)
                    .round(new MathContext(written.precision(), RoundingMode.HALF_EVEN)))
            == 0;
  }
}
