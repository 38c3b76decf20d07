package io.stowage.sql.calcite;

import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Literal;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.syntax.QuerySyntax;
import io.stowage.sql.text.Token;
import io.stowage.sql.text.TypeName;
import io.stowage.sql.typing.Casts;
import io.stowage.sql.typing.Literals;
import io.stowage.sql.typing.Term;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDynamicParam;
import org.apache.calcite.sql.SqlNode;

/** Turns constants into calls without arguments, and reads them back. */
final class ConstantMask {
  private static final String PREFIX = "constant ";

  private final QuerySyntax syntax;
  private final Environment environment;
  private final Map<Term, String> names = new HashMap<>();

  ConstantMask(QuerySyntax syntax, Environment environment) {
    this.syntax = syntax;
    this.environment = environment;
  }

  SqlNode of(SqlDynamicParam placeholder) {
    Token token = syntax.token(placeholder);
    Term term = token.blame(() -> read(token));
    Optional<TypeName> type = syntax.piece(placeholder).type();
    return of(
        type.map(t -> token.blame(() -> Term.of(Casts.explicit(term, t)))).orElse(term),
        placeholder);
  }

  SqlNode of(Term term, SqlNode at) {
    String name = names.computeIfAbsent(term, _ -> PREFIX + names.size());
    return Opaque.value(name, syntax.token(at), _ -> term).createCall(at.getParserPosition());
  }

  Term user() {
    return Term.of(new Literal(new Value.Text(environment.user()), DataType.TEXT));
  }

  /** One instant serves the whole statement, in UTC. */
  Term now(DataType type) {
    long micros = ChronoUnit.MICROS.between(Instant.EPOCH, environment.now());
    return Term.of(Casts.to(new Literal(new Value.Whole(micros), DataType.TIMESTAMP), type));
  }

  /** The values of masked nodes, if all of them are constants. */
  static Optional<List<Term>> read(List<SqlNode> masked) {
    List<Term> terms = new ArrayList<>();
    for (SqlNode node : masked) {
      if (!(node instanceof SqlCall call
          && call.getOperator() instanceof Opaque opaque
          && opaque.getName().startsWith(PREFIX))) {
        return Optional.empty();
      }
      terms.add(opaque.apply(List.of()));
    }
    return Optional.of(terms);
  }

  private Term read(Token token) {
    return switch (token.kind()) {
      case NUMBER -> Term.of(Literals.number(token.value()));
      case STRING -> Term.Untyped.of(Optional.of(token.value()));
      case PARAMETER -> parameter(token);
      case WORD ->
          token.is("null")
              ? Term.Untyped.NULL
              : Term.of(token.is("true") ? Literal.TRUE : Literal.FALSE);
      case QUOTED_NAME, SYMBOL, END -> throw token.syntaxError();
    };
  }

  private Term parameter(Token token) {
    int number = Integer.parseInt(token.value());
    if (number < 1 || number > environment.parameters().size()) {
      throw token.error(SqlState.UNDEFINED_PARAMETER, "there is no parameter " + token);
    }
    return environment.parameters().get(number - 1);
  }
}
