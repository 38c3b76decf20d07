package io.stowage.sql.parser;

import io.stowage.model.error.SqlState;
import io.stowage.sql.lexer.SqlToken;
import java.util.function.Supplier;

/** Bounds the depth of a syntax tree, since later passes recurse on stacks of ordinary size. */
final class SyntaxDepthLimit {
  private static final int MAX_DEPTH = 400;

  private int depth;

  /** Builds a node that lies some levels below the current one. */
  <T> T below(int levels, SqlToken at, Supplier<T> build) {
    depth += levels;
    if (depth > MAX_DEPTH) {
      throw at.error(SqlState.STATEMENT_TOO_COMPLEX, ParsedQuery.TOO_DEEP);
    }
    T node = build.get();
    depth -= levels;
    return node;
  }
}
