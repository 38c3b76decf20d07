package io.stowage.sql.syntax;

import io.stowage.sql.text.Token;
import io.stowage.sql.text.TypeName;
import java.util.List;
import java.util.Optional;

/**
 * One token as Calcite's parser gets to see it.
 *
 * @param token what the user wrote there
 * @param type of a typed constant, or the target of a cast
 * @param expression the tokens of a row count, which Calcite takes only as one constant
 */
public record Piece(String text, Token token, Optional<TypeName> type, List<Token> expression) {
  /** Stands for every constant, so that Calcite never interprets one. */
  static final String CONSTANT = "?";

  static Piece of(String text, Token token) {
    return new Piece(text, token, Optional.empty(), List.of());
  }

  static Piece typed(Token token, Optional<TypeName> type) {
    return new Piece(CONSTANT, token, type, List.of());
  }

  /** The last token only marks the end. */
  static Piece rowCount(List<Token> expression) {
    return new Piece(CONSTANT, expression.getFirst(), Optional.empty(), List.copyOf(expression));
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
