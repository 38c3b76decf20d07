package io.stowage.sql.statement;

import io.stowage.model.type.Direction;
import io.stowage.sql.statement.LayoutClauses.Ordered;
import io.stowage.sql.statement.LayoutClauses.Spreading;
import io.stowage.sql.text.Token;
import io.stowage.sql.text.Tokens;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/** Reads the layout clauses at a cursor, if there are any. */
final class LayoutParser {
  /** Every bound of a scheme is kept in memory, and in the catalog. */
  private static final int MAX_PARTITIONS = 1 << 20;

  private final Tokens tokens;

  LayoutParser(Tokens tokens) {
    this.tokens = tokens;
  }

  LayoutClauses clauses() {
    Optional<Spreading> spreading = spreading();
    return new LayoutClauses(
        spreading, tokens.accept("sorted", "by") ? tokens.list(this::ordered) : List.of());
  }

  private Optional<Spreading> spreading() {
    if (tokens.accept("replicated")) {
      return Optional.of(new LayoutClauses.Replicated());
    }
    if (tokens.accept("unpartitioned")) {
      return Optional.of(new LayoutClauses.Unpartitioned(partitions()));
    }
    if (!tokens.accept("partitioned", "by")) {
      return Optional.empty();
    }
    if (tokens.accept("hash")) {
      return Optional.of(new LayoutClauses.Hash(tokens.list(tokens::name), partitions()));
    }
    if (!tokens.accept("range")) {
      throw tokens.peek().syntaxError("HASH or RANGE");
    }
    List<Ordered> keys = tokens.list(this::ordered);
    return Optional.of(
        tokens.accept("bounds")
            ? new LayoutClauses.Range(keys, OptionalInt.empty(), tokens.list(this::bound))
            : new LayoutClauses.Range(keys, partitions(), List.of()));
  }

  private OptionalInt partitions() {
    return tokens.accept("partitions")
        ? OptionalInt.of(tokens.integer("the number of partitions", 1, MAX_PARTITIONS))
        : OptionalInt.empty();
  }

  private Ordered ordered() {
    Token column = tokens.name();
    boolean descending = !tokens.accept("asc") && tokens.accept("desc");
    boolean nullsFirst =
        tokens.accept("nulls", "first") || (!tokens.accept("nulls", "last") && descending);
    return new Ordered(column, new Direction(descending, nullsFirst));
  }

  private List<Constant> bound() {
    return tokens.peek().is("(")
        ? tokens.list(() -> Constant.parse(tokens))
        : List.of(Constant.parse(tokens));
  }
}
