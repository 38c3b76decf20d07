package io.stowage.model.expr;

import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;

/**
 * Everything that SQL can compute from one row, with PostgreSQL's meaning. Where a signature says
 * "integer", any of the three integer types will do; the call's type sets the range of the result.
 */
public enum ScalarFunction {
  /** Two or more BOOLEANs. A later one is not evaluated for rows that an earlier one decided. */
  AND,
  /** As {@link #AND}. */
  OR,
  NOT,
  IS_NULL,
  IS_NOT_NULL,

  /** The seven comparisons take two values of one key type. */
  EQUAL,
  NOT_EQUAL,
  LESS,
  LESS_OR_EQUAL,
  GREATER,
  GREATER_OR_EQUAL,
  NOT_DISTINCT,
  /** A value, then one or more literals of its key type. */
  IN,

  /** Condition, result, ..., fallback. Only the chosen result is evaluated for a row. */
  CASE,
  /** Values of the call's type, evaluated until one is not NULL. */
  COALESCE,
  /** Values of the call's type; NULLs are ignored. */
  GREATEST,
  /** As {@link #GREATEST}. */
  LEAST,
  /**
   * One value, converted to the call's type. If the two types are held alike, it stays as it is.
   */
  CAST,
  /**
   * A value that is held as those of the call's type are: what a column of that type stores for it.
   */
  FIT,
  /** A number or a TEXT, converted to the call's DECIMAL type. It fails rather than round. */
  EXACT_CAST,

  /**
   * The five arithmetic functions take two integers, two DOUBLEs or two NUMERICs. Of NUMERICs, they
   * and the following functions give a plain NUMERIC. Only in the subpartitionings of older tables
   * does such a call have a declared scale, to which its result is rounded.
   */
  ADD,
  SUBTRACT,
  MULTIPLY,
  DIVIDE,
  MODULO,
  /** What those older subpartitionings may have for {@link #MULTIPLY} and {@link #DIVIDE}. */
  ROUNDED_MULTIPLY,
  ROUNDED_DIVIDE,
  /** Two NUMERICs: their quotient without its fraction. */
  DIV,
  /** These five take an integer, a DOUBLE or a DECIMAL, and return the same kind. */
  NEGATE,
  ABS,
  SIGN,
  CEIL,
  FLOOR,
  /** A DOUBLE or a DECIMAL, and optionally an integer number of places. */
  ROUND,
  /** As {@link #ROUND}. */
  TRUNC,
  /** A NUMERIC: its places, as an INTEGER, or NULL for NaN and the infinities. */
  SCALE,
  /**
   * A NUMERIC and a literal integer: the number without the zeros that end it after so many places.
   */
  TRIM_SCALE,
  /** A number and two bounds, all DOUBLEs or all NUMERICs, and an INTEGER count of buckets. */
  WIDTH_BUCKET,
  /** A base and a number, both NUMERICs. */
  LOG,
  /**
   * From here to {@link #ATAN2}: DOUBLEs in, DOUBLE out. POWER, SQRT, EXP and LN also take
   * NUMERICs.
   */
  POWER,
  SQRT,
  CBRT,
  EXP,
  LN,
  LOG10,
  SIN,
  COS,
  TAN,
  ASIN,
  ACOS,
  ATAN,
  ATAN2,
  /** The sum of NUMERICs, the sum of their squares, their count and its degrees of freedom. */
  VARIANCE,
  /** As {@link #VARIANCE}, for its root. */
  STDDEV,
  /** From here to {@link #SHIFT_RIGHT}: two integers. */
  BIT_AND,
  BIT_OR,
  BIT_XOR,
  SHIFT_LEFT,
  SHIFT_RIGHT,

  /** Two or more TEXTs, as by {@code ||}. */
  CONCAT,
  /** In characters. */
  LENGTH,
  OCTET_LENGTH,
  /** Changes ASCII letters only, as the C collation does; so do the next two. */
  LOWER,
  UPPER,
  INITCAP,
  /** Text, start from 1, and optionally a length. */
  SUBSTRING,
  LEFT,
  RIGHT,
  /** Text and the characters to remove; likewise the next two. */
  LTRIM,
  RTRIM,
  BTRIM,
  /** Text, length and fill; likewise the next. */
  LPAD,
  RPAD,
  /** Text, and what to find in it. */
  STRPOS,
  STARTS_WITH,
  REPLACE,
  TRANSLATE,
  REPEAT,
  REVERSE,
  SPLIT_PART,
  ASCII,
  CHR,
  MD5,
  /** Text, pattern and escape character, which may be empty. */
  LIKE,
  /** Text, pattern and flags: whether the pattern matches anywhere. */
  REGEXP_LIKE,
  /** Text, pattern, replacement and flags. */
  REGEXP_REPLACE,
  /** Text, pattern, flags and group number: that group of the first match, or NULL. */
  REGEXP_SUBSTR,

  /** A DATE and an integer. */
  ADD_DAYS,
  /** A TIMESTAMP and an integer. The day is clamped to the end of the month. */
  ADD_MONTHS,
  /** A TIMESTAMP and an integer. */
  ADD_MICROS,
  /** Two DATEs, giving an INTEGER of days, or two TIMESTAMPs, giving a BIGINT of microseconds. */
  DIFFERENCE,
  /**
   * A literal field name in lower case, and a DATE or TIMESTAMP. Gives a DECIMAL of scale 6 for
   * {@code second} and {@code epoch}, and a BIGINT for the other fields.
   */
  EXTRACT,
  /** A literal field name in lower case, and a TIMESTAMP. */
  DATE_TRUNC,
  /** Year, month and day. */
  MAKE_DATE,
  /**
   * A TIMESTAMP, a literal pattern, and optionally the seconds by which its zone is ahead of UTC.
   */
  TO_CHAR,
  /**
   * A TEXT and a literal pattern: the TIMESTAMP that it spells. With the name of a zone, for texts
   * that have no offset, it gives a TIMESTAMPTZ.
   */
  PARSE_TIMESTAMP,
  /** A NUMERIC, a DOUBLE or a REAL, and a pattern of {@code to_char}. */
  FORMAT_NUMBER,
  /** An INTERVAL and a literal pattern of {@code to_char}. */
  FORMAT_INTERVAL,
  /** A pattern of SIMILAR TO and its escape character: the regular expression that it means. */
  SIMILAR_TO_ESCAPE,
  /** Two TIMESTAMPs: the INTERVAL by which the first is later, in months, days and time. */
  AGE,
  /** A TIMESTAMP and an INTERVAL. */
  ADD_INTERVAL,
  /** A TIME and an INTERVAL. The clock wraps around. */
  ADD_TO_TIME,
  /** Integers of months, days and microseconds. */
  MAKE_INTERVAL,
  /** The microseconds between two moments: an INTERVAL of days and time. */
  INTERVAL_OF_DIFFERENCE,
  /** An INTERVAL: the one that all those which equal it have as their key. */
  INTERVAL_KEY,
  /** These three give the parts of an INTERVAL, as BIGINTs. */
  INTERVAL_MONTHS,
  INTERVAL_DAYS,
  INTERVAL_MICROS,
  /** An INTERVAL: all its microseconds, with 365.25 days for a year. */
  INTERVAL_EPOCH,
  INTERVAL_ADD,
  /** An INTERVAL, and an integer or a DOUBLE. */
  INTERVAL_MULTIPLY,
  /** An INTERVAL and a DOUBLE. */
  INTERVAL_DIVIDE,
  JUSTIFY_HOURS,
  JUSTIFY_DAYS,
  /** A TIMESTAMPTZ and the name of a zone: the TIMESTAMP that the clocks show there. */
  TO_LOCAL_TIME,
  /** A TIMESTAMP and the name of a zone: the TIMESTAMPTZ at which the clocks show it there. */
  FROM_LOCAL_TIME,
  /** A TEXT or a TIMESTAMPTZ, and the name of a zone: the cast to the other, as in that zone. */
  CAST_IN_ZONE,
  /**
   * A TIMESTAMPTZ, numbers of months and of days, and the name of the zone whose calendar counts.
   */
  ADD_IN_ZONE,

  /**
   * A BYTEA and a format, {@code hex}, {@code base64}, {@code escape} or {@code utf8}: its TEXT.
   */
  ENCODE,
  /** The inverse of {@link #ENCODE}. */
  DECODE,

  /** A TEXT, unchanged if it is JSON. All of these JSON functions fail if it is not. */
  JSON_CHECK,
  /** A JSON text in the form that jsonb gives it. */
  JSON_NORMALIZE,
  /**
   * As {@link #JSON_NORMALIZE}, but without trailing zeros in numbers, so that equal values have
   * the same text.
   */
  JSON_KEY,
  /** A JSON text: a TEXT that is equal and ordered as its jsonb is. */
  JSON_SORT_KEY,
  /** A JSON text and a key: the text of the object's last field of that name, or NULL. */
  JSON_FIELD,
  /**
   * A JSON text and an integer, from 0 or back from -1: the text of the array's element, or NULL.
   */
  JSON_ELEMENT,
  /** As {@link #JSON_ELEMENT}, but a scalar counts as an array of itself. */
  JSONB_ELEMENT,
  /** A JSON text and a TEXT, which is a key for an object and an index for an array. */
  JSON_PATH_STEP,
  /** A JSON text and a TEXT[] of such steps. */
  JSON_PATH,
  /**
   * A JSON text as {@code ->>} gives it: a string without its quotes and escapes, and NULL for
   * null.
   */
  JSON_TEXT,
  JSON_ARRAY_LENGTH,
  /** A JSON text: the name of its kind, such as {@code object}. */
  JSON_TYPEOF,

  /** A JSON array: the texts of its elements, as a TEXT[]. */
  JSON_ELEMENTS,
  /** A JSON object: its keys, as a TEXT[]. */
  JSON_OBJECT_KEYS,
  /** A JSON object: the texts of its values, as a TEXT[]. */
  JSON_OBJECT_VALUES,
  /** Two jsonb texts: whether the first contains the second. */
  JSON_CONTAINS,
  /** A JSON text and a TEXT: whether that is one of its keys, or of its strings. */
  JSON_EXISTS,
  /** Two JSON texts, joined as by {@code ||}. The results from here on are not normalized. */
  JSON_CONCAT,
  /** A JSON text and a TEXT[]: the text without those keys or strings. */
  JSON_WITHOUT,
  /** A JSON text, a path, the name of an edit, and the JSON text to put there. */
  JSON_EDIT,
  JSON_STRIP_NULLS,
  JSON_PRETTY,
  /** A scalar, whether it is for a jsonb, and the name of a zone: its JSON text. */
  TO_JSON,

  /** One or more values, which may be NULL: the array of them. */
  ARRAY_OF,
  /**
   * An array, an expression that reads no column, and any further values. The result has the
   * expression's value for each element.
   */
  ARRAY_MAP,
  /** As {@link #ARRAY_MAP}, for a condition: the OR of its values. */
  ARRAY_ANY,
  /**
   * A literal position. In the expression of those two, 0 stands for the element, and 1 for the
   * first further value.
   */
  LAMBDA_ARGUMENT,
  CARDINALITY,
  /** An array and an index from 1: that element, or NULL. */
  ARRAY_ELEMENT,
  /** An array, and the first and last index to keep. */
  ARRAY_SLICE,
  /**
   * An array, and another of one element: the indexes at which the first has that element. This and
   * the next four compare elements as they are held.
   */
  ARRAY_POSITIONS,
  /** Two arrays: whether the first has every element of the second. It has no NULL. */
  ARRAY_CONTAINS,
  /** As {@link #ARRAY_CONTAINS}, for any element. */
  ARRAY_OVERLAPS,
  /** An array, its elements' keys, an array of one key, and the array to put where that key is. */
  ARRAY_REPLACE,
  /** An array and its elements' keys: those elements whose key is not that of the one before. */
  ARRAY_WITHOUT_REPEATS,
  /** A TEXT[] and a delimiter. NULLs are left out. */
  ARRAY_TO_STRING,
  /** A TEXT and a delimiter. */
  STRING_TO_ARRAY,
  /** Text, pattern and flags: the TEXT[] of what lies between the matches. */
  REGEXP_SPLIT,
  /** Text, pattern and flags: for each match, the bytes of the TEXT[] of its groups. */
  REGEXP_MATCHES,
  /** Two moments, an INTERVAL and the name of a zone: the array of the steps between them. */
  TIMESTAMP_SERIES,

  /**
   * A value and a BOOLEAN for descending: a BYTEA that sorts as the value does, starts with the
   * byte 1, and is no prefix of another value's.
   */
  SORT_KEY,
  /** A value, a delimiter and any sort keys, packed into one argument for {@code string_agg}. */
  STRING_AGG_ENTRY,
  /** Two DOUBLEs, packed into one argument for a covariance or a correlation. */
  DOUBLE_PAIR,

  /**
   * A count of rows, and a value: that value, or an error if a scalar subquery gave more than one.
   */
  ONLY_ROW,
  /**
   * A message, with which it fails as an invalid argument. It stands in a CASE that checks the
   * arguments of another function, or a constraint. A second argument gives another SQLSTATE.
   */
  REFUSE,
  /** The arguments of a function, and its name as a literal: its result, or NULL for bad data. */
  TRY,
  /**
   * A literal key of 16 bytes, and BIGINTs or strings that identify a row: a DOUBLE from 0 below 1.
   */
  RANDOM,
  /** As {@link #RANDOM}, for a UUID of version 4. */
  RANDOM_UUID,
  /** The position of its arguments in the hash space, as a BIGINT. */
  KEY_HASH;

  /** Whether a NULL in any argument makes the result NULL. */
  public boolean isStrict() {
    return !TOLERATE_NULL.contains(this);
  }

  /** For a comparison, the one that says the same of its arguments the other way round. */
  public Optional<ScalarFunction> mirrored() {
    return switch (this) {
      case EQUAL, NOT_EQUAL, NOT_DISTINCT -> Optional.of(this);
      case LESS -> Optional.of(GREATER);
      case LESS_OR_EQUAL -> Optional.of(GREATER_OR_EQUAL);
      case GREATER -> Optional.of(LESS);
      case GREATER_OR_EQUAL -> Optional.of(LESS_OR_EQUAL);
      default -> Optional.empty();
    };
  }

  /** Whether a strict function may give NULL although no argument is NULL. */
  public boolean mayFindNothing() {
    return this == SCALE
        || this == TRY
        || this == REGEXP_SUBSTR
        || this == ARRAY_ELEMENT
        || EnumSet.range(JSON_FIELD, JSON_TEXT).contains(this);
  }

  private static final Set<ScalarFunction> TOLERATE_NULL =
      EnumSet.of(
          AND,
          OR,
          IS_NULL,
          IS_NOT_NULL,
          NOT_DISTINCT,
          IN,
          CASE,
          COALESCE,
          GREATEST,
          LEAST,
          ARRAY_OF,
          ARRAY_MAP,
          ARRAY_ANY,
          LAMBDA_ARGUMENT,
          ONLY_ROW,
          KEY_HASH);
}
