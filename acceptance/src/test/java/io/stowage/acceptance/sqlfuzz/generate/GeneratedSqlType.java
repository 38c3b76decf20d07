package io.stowage.acceptance.sqlfuzz.generate;

import io.stowage.acceptance.sqlfuzz.choice.RecordedChoices;
import java.util.List;

/**
 * The widest type that an expression may have. Where a NUMERIC is wanted, an integer may stand, and
 * so types get mixed.
 *
 * <p>Few values are used, so that they are often equal. DOUBLEs are multiples of a power of two and
 * never come from NUMERICs, so their sums are exact in any order.
 */
enum GeneratedSqlType {
  INTEGER("integer", "1", "0", "2", "3", "4"),
  BIGINT("bigint", "1", "0", "2", "3", "4"),
  NUMERIC("numeric(9, 2)", "1.0", "0.5", "2.00", "2.25", "3.0", "0.50", "2.250"),
  DOUBLE("double precision", "1::float8", "0.5::float8", "2::float8", "2.25::float8"),
  TEXT("text", "'a'", "'b'", "'ab'", "'B'", "''", "'1'", "'2'"),
  DATE("date", "DATE '2024-02-28'", "DATE '2024-02-29'", "DATE '2024-03-01'"),
  BOOLEAN("boolean", "true", "false"),
  /** Around the night in which the clocks of {@link RandomSqlQuery#TIME_ZONE} go forward. */
  TIMESTAMPTZ(
      "timestamptz",
      "TIMESTAMPTZ '2024-03-30 12:00'",
      "TIMESTAMPTZ '2024-03-31 12:00'",
      "TIMESTAMPTZ '2024-03-31 13:00'",
      "TIMESTAMPTZ '2024-03-30 02:30'"),
  REAL("real", "1::real", "0.1::real", "0.2::real", "2.25::real"),
  UUID("uuid", "md5('a')::uuid", "md5('b')::uuid", "md5('c')::uuid"),
  CHAR(
      "char(3)", "'a'::char(3)", "'a '::char(3)", "'ab'::char(3)", "''::char(3)", "'abc'::char(3)"),
  VARCHAR(
      "varchar(3)",
      "'a'::varchar(3)",
      "'a '::varchar(3)",
      "'ab'::varchar(3)",
      "'abcd'::varchar(3)"),
  TIME("time", "TIME '00:00'", "TIME '06:30'", "TIME '12:00'", "TIME '23:59:59.5'"),
  SECONDS(
      "timestamp(0)",
      "'2024-03-30 12:00'::timestamp(0)",
      "'2024-03-30 11:59:59.5'::timestamp(0)",
      "'2024-03-31 13:00:00.4'::timestamp(0)"),
  /** These, and the values of JSONB, have one form each, since a group may show any of several. */
  INTERVAL(
      "interval",
      "INTERVAL '1 day'",
      "INTERVAL '23 hours'",
      "INTERVAL '0'",
      "INTERVAL '-1 day -01:00'"),
  JSONB(
      "jsonb",
      "'[1]'::jsonb",
      "'10'::jsonb",
      "'9'::jsonb",
      "'{\"a\":[1]}'::jsonb",
      "'null'::jsonb"),
  INTEGERS(
      "integer[]",
      "ARRAY[1]",
      "ARRAY[2, 1]",
      "'{}'::integer[]",
      "ARRAY[1, NULL, 1]",
      "ARRAY[0, 3]"),
  TEXTS(
      "text[]", "ARRAY['a']", "ARRAY['a', 'b']", "'{}'::text[]", "ARRAY['ab', NULL]", "ARRAY['']");

  private final String sql;

  @SuppressWarnings("ImmutableEnumChecker")
  private final List<String> literals;

  GeneratedSqlType(String sql, String... literals) {
    this.sql = sql;
    this.literals = List.of(literals);
  }

  /** Mostly INTEGER, so that most columns can be compared. */
  static GeneratedSqlType any(RecordedChoices choices) {
    return choices.part(
        "type",
        () ->
            choices.percent(35)
                ? values()[choices.between(0, values().length - 1)]
                : choices.percent(15) ? NUMERIC : INTEGER);
  }

  String literal(RecordedChoices choices) {
    return literals.get(choices.between(0, literals.size() - 1));
  }

  String cast(String expression) {
    return "CAST(%s AS %s)".formatted(expression, sql);
  }

  boolean isNumber() {
    return compareTo(DOUBLE) <= 0;
  }

  /** Whether PostgreSQL has min and max of it. */
  boolean hasExtremes() {
    return this != BOOLEAN && this != UUID && this != JSONB;
  }

  boolean isArray() {
    return this == INTEGERS || this == TEXTS;
  }

  /** That of an array's elements. */
  GeneratedSqlType element() {
    return this == INTEGERS ? INTEGER : TEXT;
  }

  boolean isWhole() {
    return compareTo(BIGINT) <= 0;
  }

  /** Whether a value of the other type may stand where this one is wanted. */
  boolean accepts(GeneratedSqlType other) {
    return this == other || (isNumber() && other.isWhole() && other.compareTo(this) < 0);
  }

  boolean comparesWith(GeneratedSqlType other) {
    return this == other || (isNumber() && other.isNumber()) || (isText() && other.isText());
  }

  private boolean isText() {
    return this == TEXT || this == CHAR || this == VARCHAR;
  }
}
