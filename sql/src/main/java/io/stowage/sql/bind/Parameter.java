package io.stowage.sql.bind;

import io.stowage.model.expr.Literal;
import java.util.Optional;

/** The value of a {@code $n}. */
public sealed interface Parameter {
  /** Read, like a quoted string, as whatever type its place asks for. NULL has no text. */
  record Untyped(Optional<String> text) implements Parameter {}

  /** Of the type that the client declared. */
  record Typed(Literal literal) implements Parameter {}
}
