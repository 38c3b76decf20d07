package io.stowage.acceptance.fuzz.generate;

import io.stowage.model.type.ArrayType;
import io.stowage.model.type.CharacterType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.RoundedTimeType;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.stream.Stream;

/**
 * Types whose values can stand in one column of a union. The n-th values of comparable families are
 * often equal, so that joins across types find matches.
 */
public enum TypeFamily {
  WHOLE(DataType.SMALLINT, DataType.INTEGER, DataType.BIGINT),
  DECIMAL(
      DataType.decimal(9, 1),
      NumericType.PLAIN,
      DataType.decimal(12, 2),
      NumericType.PLAIN,
      DataType.decimal(30, 2)),
  REAL(DataType.DOUBLE),
  TEXT(CharacterType.varchar(200), CharacterType.VARCHAR, DataType.TEXT),
  DATE(DataType.DATE),
  TIMESTAMP(new RoundedTimeType(DataType.Kind.TIMESTAMP, 6), DataType.TIMESTAMP),
  TIME(DataType.TIME),
  INTERVAL(DataType.INTERVAL),
  BOOLEAN(DataType.BOOLEAN),
  ARRAY(new ArrayType(DataType.INTEGER), new ArrayType(DataType.BIGINT));

  /** The last two sort one way by code point, and the other way in UTF-16. */
  private static final List<String> WORDS =
      List.of("", "a", "B", "é", "a,\"b", "日本", "a long common prefix ", "ｚ", "😀");

  private static final List<String> ODD_REALS = List.of("NaN", "-0.0", "Infinity", "-Infinity");
  private static final LocalDate FIRST_DAY = LocalDate.of(1969, 12, 29);

  @SuppressWarnings("ImmutableEnumChecker")
  private final List<DataType> types;

  TypeFamily(DataType... types) {
    this.types = List.of(types);
  }

  public static TypeFamily of(DataType type) {
    return Stream.of(values())
        .filter(family -> family.types.stream().anyMatch(own -> own.kind() == type.kind()))
        .findFirst()
        .orElseThrow();
  }

  DataType anyType(SeededRandom random) {
    return random.among(types);
  }

  boolean isNumber() {
    return this == WHOLE || this == DECIMAL || this == REAL;
  }

  boolean comparesWith(TypeFamily other) {
    return this == other || (isNumber() && other.isNumber()) || (isTime() && other.isTime());
  }

  private boolean isTime() {
    return this == DATE || this == TIMESTAMP;
  }

  /** The n-th value, as COPY reads it. Reals are halves, whose sums are exact in any order. */
  public String text(int n) {
    return switch (this) {
      case WHOLE -> Integer.toString(n - 2);
      case DECIMAL -> Double.toString((n - 2) / 2.0);
      case REAL -> n % 2 == 1 && n < 2 * ODD_REALS.size() ? ODD_REALS.get(n / 2) : DECIMAL.text(n);
      case TEXT -> WORDS.get(n % WORDS.size()) + (n < WORDS.size() ? "" : n / WORDS.size());
      case DATE -> FIRST_DAY.plusDays(n).toString();
      case TIMESTAMP -> DATE.text(n / 2) + (n % 2 == 0 ? " 00:00:00" : " 12:30:00.000001");
      case TIME ->
          LocalTime.ofSecondOfDay(n * 31L % 86_400).format(DateTimeFormatter.ISO_LOCAL_TIME);
      // With hours alone, equal values look alike, and so either may stand for their group.
      case INTERVAL -> (n - 2) * 7 + " hours";
      case BOOLEAN -> Boolean.toString(n % 2 == 1);
      case ARRAY ->
          n == 0 ? "{}" : "{" + (n / 3 * 100 - 300) + List.of("", ",0", ",NULL").get(n % 3) + "}";
    };
  }

  String literal(int n) {
    return switch (this) {
      case ARRAY ->
          "CAST(ARRAY%s AS INTEGER[])".formatted(text(n).replace('{', '[').replace('}', ']'));
      case WHOLE, DECIMAL, BOOLEAN -> "(" + text(n) + ")";
      case TEXT, REAL, DATE, TIMESTAMP, TIME, INTERVAL ->
          "CAST('%s' AS %s)".formatted(text(n), types.getLast());
    };
  }

  String nullLiteral() {
    return widest("NULL");
  }

  String widest(String value) {
    return "CAST(%s AS %s)".formatted(value, types.getLast());
  }
}
