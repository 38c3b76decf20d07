package io.stowage.sql.bind;

import io.stowage.model.expr.Literal;
import io.stowage.sql.pgtype.PgType;
import java.util.Optional;

/** The value that a client gave for a parameter such as {@code $1}. */
public sealed interface ParameterValue {
  /**
   * A value without a declared type. Like a quoted string, it takes the type that its context
   * requires. NULL has no text.
   */
  record Untyped(Optional<String> text) implements ParameterValue {}

  /** A value of the type that the client declared. */
  record Typed(Literal literal) implements ParameterValue {}

  /** A text that the client declared as TEXT, whose trailing spaces count even against a CHAR. */
  record Text(String text) implements ParameterValue {}

  /** A text that the client declared as CHAR, whose trailing spaces do not count. */
  record Padded(String text) implements ParameterValue {}

  /** An array of the type that the client declared, with a text such as {@code {1,2}}. */
  record TypedArray(PgType type, String text) implements ParameterValue {}
}
