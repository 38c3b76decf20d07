package io.stowage.sql.statement;

import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueText;
import io.stowage.sql.text.Token;
import io.stowage.sql.text.Tokens;
import io.stowage.sql.text.TypeName;
import java.util.Optional;

/** A value in a bound or a DEFAULT, to be read as its column's type; NULL has no text. */
public record Constant(Token token, Optional<String> text) {
  /** A type before or after the value is allowed, but the column's type decides. */
  static Constant parse(Tokens tokens) {
    Token first = tokens.peek();
    if (tokens.accept("null")) {
      return new Constant(first, Optional.empty());
    }
    String text;
    if (first.is("-") || first.is("+")) {
      text = tokens.take().value() + tokens.take(Token.Kind.NUMBER, "a number").value();
    } else if (first.kind() == Token.Kind.NUMBER || first.is("true") || first.is("false")) {
      text = tokens.take().value();
    } else {
      if (first.isName()) {
        TypeName.parse(tokens);
      }
      text = tokens.take(Token.Kind.STRING, "a constant").value();
    }
    if (tokens.accept("::")) {
      TypeName.parse(tokens);
    }
    return new Constant(first, Optional.of(text));
  }

  public Value as(DataType type) {
    return token.blame(
        () -> text.map(written -> ValueText.parse(type, written)).orElse(Value.NULL));
  }
}
