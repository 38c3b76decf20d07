package io.stowage.sql.statement;

import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.statement.ConnectionCommand.Fetch;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Reads the statements about prepared statements and cursors.
 *
 * @param statements parses a statement that stands within another
 */
record ConnectionCommandParser(
    TokenCursor tokens, Function<List<SqlToken>, SqlStatement> statements) {
  /** The rest of the statement that began with {@code verb}, if that is one of these. */
  Optional<ConnectionCommand> command(SqlToken verb) {
    return Optional.ofNullable(
        switch (verb.value()) {
          case "prepare" -> prepare();
          case "execute" -> execute();
          case "deallocate" -> {
            tokens.accept("prepare");
            yield new ConnectionCommand.Deallocate(nameOrAll());
          }
          case "declare" -> declare();
          case "fetch", "move" -> fetch(verb.is("move"));
          case "close" -> new ConnectionCommand.Close(nameOrAll());
          case "discard" -> discard();

          case "unlisten" -> {
            tokens.take();
            yield new ConnectionCommand.Ignored("UNLISTEN");
          }
          default -> null;
        });
  }

  private ConnectionCommand prepare() {
    String name = tokens.name().value();
    List<PgType> types =
        tokens.peek().is("(") ? tokens.list(() -> PgType.parse(tokens)) : List.of();
    tokens.expect("as");
    return new ConnectionCommand.Prepare(name, types, inner(SqlStatement.Planned.class));
  }

  private ConnectionCommand execute() {
    SqlToken name = tokens.name();
    if (!tokens.accept("(")) {
      return new ConnectionCommand.Execute(name.value(), Optional.empty());
    }
    List<SqlToken> query = new ArrayList<>(List.of(name.synthetic(SqlToken.Kind.WORD, "select")));
    query.addAll(tokens.takeBalancedUntil(Set.of()));
    tokens.expect(")");
    return new ConnectionCommand.Execute(name.value(), Optional.of(new LazilyParsedQuery(query)));
  }

  private ConnectionCommand declare() {
    String name = tokens.name().value();

    while (!tokens.accept("cursor")) {
      if (tokens.peek().is("scroll")) {
        throw tokens.peek().unsupported("SCROLL", "a cursor can only move forward");
      }
      if (tokens.peek().is("binary")) {
        throw tokens
            .peek()
            .unsupported("a BINARY cursor", "ask for binary values when you bind the FETCH");
      }
      if (!tokens.accept("no", "scroll")
          && !tokens.accept("insensitive")
          && !tokens.accept("asensitive")) {
        throw tokens.peek().syntaxError("CURSOR");
      }
    }
    boolean withHold = !tokens.accept("without", "hold") && tokens.accept("with", "hold");
    tokens.expect("for");
    return new ConnectionCommand.Declare(name, withHold, inner(SqlStatement.Select.class));
  }

  private ConnectionCommand fetch(boolean isMove) {
    Fetch.Direction direction = Fetch.Direction.FORWARD;
    long count = 1;
    if (acceptDirection("absolute") || acceptDirection("relative")) {
      direction =
          tokens.peek(-1).is("absolute") ? Fetch.Direction.ABSOLUTE : Fetch.Direction.RELATIVE;
      count = count();
    } else if (acceptDirection("first") || acceptDirection("last")) {
      direction = Fetch.Direction.ABSOLUTE;
      count = tokens.peek(-1).is("first") ? 1 : -1;
    } else if (acceptDirection("prior") || acceptDirection("backward")) {
      count = -count();
    } else if (!acceptDirection("next")) {
      acceptDirection("forward");
      count = count();
    }
    if (!tokens.accept("from")) {
      tokens.accept("in");
    }
    return new Fetch(tokens.name().value(), direction, count, isMove);
  }

  /** The statement's last word is the cursor's name, whatever it is. */
  private boolean acceptDirection(String word) {
    return (tokens.peek(1).isName()
            || tokens.peek(1).kind() == SqlToken.Kind.NUMBER
            || tokens.peek(1).is("-"))
        && tokens.accept(word);
  }

  private long count() {
    if (tokens.accept("all")) {
      return Long.MAX_VALUE;
    }
    long sign = tokens.accept("-") ? -1 : 1;
    return tokens.peek().kind() == SqlToken.Kind.NUMBER
        ? sign * tokens.integer("a count of rows", 0, Integer.MAX_VALUE)
        : sign;
  }

  private ConnectionCommand discard() {
    if (tokens.accept("all")) {
      return new ConnectionCommand.DiscardAll();
    }
    if (tokens.accept("temp") || tokens.accept("temporary")) {
      return new ConnectionCommand.DiscardTemporary();
    }
    if (!tokens.accept("plans") && !tokens.accept("sequences")) {
      throw tokens.peek().syntaxError("ALL, TEMP, PLANS or SEQUENCES");
    }
    return new ConnectionCommand.Ignored(
        "DISCARD " + tokens.peek(-1).value().toUpperCase(Locale.ROOT));
  }

  private Optional<String> nameOrAll() {
    return tokens.accept("all") ? Optional.empty() : Optional.of(tokens.name().value());
  }

  private <T extends SqlStatement> T inner(Class<T> kind) {
    SqlToken first = tokens.peek();
    // The check of the first word keeps such statements from nesting.
    boolean mayFit =
        !tokens.atEnd() && !first.is("prepare") && !first.is("declare") && !first.is("explain");
    return Optional.of(first)
        .filter(_ -> mayFit)
        .map(_ -> statements.apply(tokens.takeUntil(_ -> false)))
        .filter(kind::isInstance)
        .map(kind::cast)
        .orElseThrow(() -> first.syntaxError("a statement that runs a query"));
  }
}
