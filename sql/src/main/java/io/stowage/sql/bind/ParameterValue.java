package io.stowage.sql.bind;

import com.google.common.collect.Streams;
import io.stowage.model.expr.Literal;
import io.stowage.sql.pgtype.PgType;
import java.util.List;
import java.util.Optional;

/** The value that a client gave for a parameter such as {@code $1}. */
public sealed interface ParameterValue {
  /**
   * A value without a declared type. Like a quoted string, it takes the type that its context
   * requires. NULL has no text.
   */
  record Untyped(Optional<String> text) implements ParameterValue {}

  /**
   * A text without a declared type, for which the client was told one. It counts as {@link Untyped}
   * unless its place has come to require another type.
   */
  record Described(PgType type, String text) implements ParameterValue {}

  /** A value of the type that the client declared. */
  record Typed(Literal literal) implements ParameterValue {}

  /** A text that the client declared as TEXT, whose trailing spaces count even against a CHAR. */
  record Text(String text) implements ParameterValue {}

  /** A text that the client declared as CHAR, whose trailing spaces do not count. */
  record Padded(String text) implements ParameterValue {}

  /** An array of the type that the client declared, with a text such as {@code {1,2}}. */
  record TypedArray(PgType type, String text) implements ParameterValue {}

  /** The same values, of which those without a type know the one that their client was told. */
  static List<ParameterValue> describedAs(List<PgType> types, List<ParameterValue> values) {
    return types.size() != values.size()
        ? values
        : Streams.zip(
                types.stream(),
                values.stream(),
                (type, value) ->
                    value instanceof Untyped(Optional<String> text) && text.isPresent()
                        ? new Described(type, text.get())
                        : value)
            .toList();
  }
}
