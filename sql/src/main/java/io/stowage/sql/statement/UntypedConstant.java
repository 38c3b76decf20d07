package io.stowage.sql.statement;

import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Literal;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldConstraints;
import io.stowage.model.type.DataType;
import io.stowage.model.type.RoundedTimeType;
import io.stowage.model.type.Value;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.lexer.TypeNameParser;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.LiteralTyping;
import io.stowage.sql.typing.ScalarFunctionResolver;
import io.stowage.sql.typing.TypeCoercion;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A value in a bound or a DEFAULT, whose column is not known yet; NULL has no text. {@code casts}
 * are the types written before and after it.
 */
public record UntypedConstant(SqlToken token, Optional<String> text, List<DataType> casts)
    implements ColumnDefault {
  /** Throws unless the text is one constant. */
  public static UntypedConstant parse(String sql) {
    TokenCursor tokens = TokenCursor.of(sql);
    UntypedConstant constant = parse(tokens);
    if (!tokens.atEnd()) {
      throw tokens.peek().syntaxError();
    }
    return constant;
  }

  static UntypedConstant parse(TokenCursor tokens) {
    SqlToken first = tokens.peek();
    if (tokens.accept("null")) {
      return new UntypedConstant(first, Optional.empty(), List.of());
    }
    List<DataType> casts = new ArrayList<>();
    String text;
    if (first.is("-") || first.is("+")) {
      text = tokens.take().value() + tokens.take(SqlToken.Kind.NUMBER, "a number").value();
    } else if (first.kind() == SqlToken.Kind.NUMBER || first.is("true") || first.is("false")) {
      text = tokens.take().value();
    } else {
      if (first.isName()) {
        casts.add(TypeNameParser.parse(tokens));
      }
      text = tokens.take(SqlToken.Kind.STRING, "a constant").value();
    }
    if (tokens.accept("::")) {
      casts.add(TypeNameParser.parse(tokens));
    }
    return new UntypedConstant(first, Optional.of(text), List.copyOf(casts));
  }

  /**
   * As the value of a key. Unless it has a type of its own, its spelling is read as the key's type.
   */
  public Value as(DataType type) {
    return token.locateErrors(() -> valueOf(keyTerm(), new Field("the key", type)));
  }

  /** As {@link #as}, but fails where the key's type would round it to another value. */
  public Value exactlyAs(DataType type) {
    Value value = as(type);
    BoundExpression key = BoundExpression.of(new Literal(value, type));
    if (!type.isText()
        && token.locateErrors(() -> ScalarFunctionResolver.holds("<>", key, keyTerm()))) {
      throw token.error(
          SqlState.INVALID_PARAMETER_VALUE,
          "no value of type %s equals %s; write it as the table has it"
              .formatted(type, text.orElseThrow()));
    }
    return value;
  }

  private BoundExpression keyTerm() {
    return casts.isEmpty() ? BoundExpression.Untyped.of(text) : term();
  }

  @Override
  public Field asDefaultOf(Field field) {
    Value value = token.locateErrors(() -> valueOf(term(), field));
    return field.withRules(
        field
            .rules()
            .withFallback(value)
            .withZonedDefault(
                beforeZonedCast(field.type())
                    .or(() -> beforeRounding(new Literal(value, field.type())))));
  }

  /** The constant, if its column rounds it. A later type of the column may have room for more. */
  private Optional<FieldConstraints.ZonedDefault> beforeRounding(Literal stored) {
    if (!TypeCoercion.isNumber(stored.type()) && !(stored.type() instanceof RoundedTimeType)) {
      return Optional.empty();
    }
    BoundExpression term = term();
    Literal written =
        LiteralTyping.require(
            term instanceof BoundExpression.Untyped
                ? TypeCoercion.to(term, TypeCoercion.undeclared(stored).type().unmodified())
                : term.value(),
            "a DEFAULT");
    return Optional.of(new FieldConstraints.ZonedDefault(written.value(), written.type()))
        .filter(
            _ ->
                TypeCoercion.isOnlyRounded(written.type(), stored.type())
                    && ScalarFunctionResolver.holds(
                        "<>", BoundExpression.of(written), BoundExpression.of(stored)));
  }

  /** The constant, if it is cast to or from a TIMESTAMPTZ on its way into the column. */
  private Optional<FieldConstraints.ZonedDefault> beforeZonedCast(DataType column) {
    if (casts.size() > 1 && casts.getLast().equals(column)) {
      return new UntypedConstant(token, text, List.of(casts.getFirst())).beforeZonedCast(column);
    }
    if (casts.isEmpty() || isInstant(casts.getLast()) == isInstant(column)) {
      return Optional.empty();
    }
    Literal written = LiteralTyping.require(term().value(), "a DEFAULT");
    return Optional.of(new FieldConstraints.ZonedDefault(written.value(), written.type()));
  }

  private static boolean isInstant(DataType type) {
    return type.kind() == DataType.Kind.TIMESTAMPTZ;
  }

  private static Value valueOf(BoundExpression term, Field field) {
    return LiteralTyping.require(TypeCoercion.assign(term, field), field.name()).value();
  }

  private BoundExpression term() {
    BoundExpression term = BoundExpression.Untyped.of(text);
    if (token.is("true") || token.is("false")) {
      term = BoundExpression.of(token.is("true") ? Literal.TRUE : Literal.FALSE);
    } else if (token.kind() == SqlToken.Kind.NUMBER || token.kind() == SqlToken.Kind.SYMBOL) {
      term = BoundExpression.of(LiteralTyping.number(text.orElseThrow().replaceFirst("^\\+", "")));
    }
    for (DataType type : casts) {
      term = TypeCoercion.cast(term, type);
    }
    return term;
  }
}
