package io.stowage.sql.syntax;

import io.stowage.sql.text.Token;
import io.stowage.sql.text.TypeName;
import java.util.Optional;

/**
 * One token as Calcite's parser gets to see it.
 *
 * @param token what the user wrote there
 * @param type of a typed constant, or the target of a cast
 */
public record Piece(String text, Token token, Optional<TypeName> type) {
  /** Stands for every constant, so that Calcite never interprets one. */
  static final String CONSTANT = "?";

  static Piece of(String text, Token token) {
    return new Piece(text, token, Optional.empty());
  }

  /** Quoted, so that none of Calcite's several hundred keywords gets in the way. */
  static Piece name(String name, Token token) {
    // The real name is read from the token; this one only has to stay on its line.
    return of("\"_\"", token.standIn(Token.Kind.QUOTED_NAME, name));
  }

  boolean is(String other) {
    return text.equals(other);
  }

  boolean isName() {
    return text.startsWith("\"");
  }

  boolean endsOperand() {
    return isName() || is(CONSTANT) || is(")") || is("end");
  }
}
