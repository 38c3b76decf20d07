package io.stowage.sql.statement;

import io.stowage.model.type.SqlTimeZone;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.parser.ParsedRowChange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A DELETE, UPDATE or MERGE, kept as tokens until it is first used, and then parsed once. */
public final class LazilyParsedRowChange {
  private final List<SqlToken> tokens;
  private final SqlTimeZone zone = SqlTimeZone.current();
  private volatile @Nullable ParsedRowChange parsed;

  LazilyParsedRowChange(List<SqlToken> statement) {
    this.tokens = List.copyOf(statement);
  }

  /** The statement's tokens. The last one only marks the end. */
  public List<SqlToken> tokens() {
    return tokens;
  }

  /** Throws on a syntax error. */
  public ParsedRowChange parsed() {
    ParsedRowChange change = parsed;
    if (change == null) {
      change = zone.apply(() -> ParsedRowChange.parse(tokens));
      parsed = change;
    }
    return change;
  }
}
