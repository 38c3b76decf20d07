package io.stowage.sql.statement;

import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.sql.lexer.ParsedTypeName;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import java.util.Optional;

/** A value in a bound or a DEFAULT, to be read as its column's type; NULL has no text. */
public record UntypedConstant(SqlToken token, Optional<String> text) {
  /** A type before or after the value is allowed, but the column's type decides. */
  static UntypedConstant parse(TokenCursor tokens) {
    SqlToken first = tokens.peek();
    if (tokens.accept("null")) {
      return new UntypedConstant(first, Optional.empty());
    }
    String text;
    if (first.is("-") || first.is("+")) {
      text = tokens.take().value() + tokens.take(SqlToken.Kind.NUMBER, "a number").value();
    } else if (first.kind() == SqlToken.Kind.NUMBER || first.is("true") || first.is("false")) {
      text = tokens.take().value();
    } else {
      if (first.isName()) {
        ParsedTypeName.parse(tokens);
      }
      text = tokens.take(SqlToken.Kind.STRING, "a constant").value();
    }
    if (tokens.accept("::")) {
      ParsedTypeName.parse(tokens);
    }
    return new UntypedConstant(first, Optional.of(text));
  }

  public Value as(DataType type) {
    return token.locateErrors(
        () -> text.map(written -> ValueTextFormat.parse(type, written)).orElse(Value.NULL));
  }
}
