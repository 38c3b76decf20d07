package io.stowage.sql.statement;

import io.stowage.model.type.SortDirection;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.statement.LayoutClauses.OrderedColumn;
import io.stowage.sql.statement.LayoutClauses.Partitioning;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Supplier;

/** Reads the layout clauses at a cursor, if there are any. */
final class LayoutClauseParser {
  /** Every bound of a scheme is kept in memory, and in the catalog. */
  private static final int MAX_PARTITIONS = 1 << 20;

  private final TokenCursor tokens;
  private final Supplier<SqlToken> columnName;

  LayoutClauseParser(TokenCursor tokens) {
    this(tokens, tokens::name);
  }

  LayoutClauseParser(TokenCursor tokens, Supplier<SqlToken> columnName) {
    this.tokens = tokens;
    this.columnName = columnName;
  }

  LayoutClauses clauses() {
    Optional<Partitioning> spreading = partitioning();
    return new LayoutClauses(
        spreading,
        subpartitioning(),
        tokens.accept("sorted", "by") ? tokens.list(this::ordered) : List.of());
  }

  private List<SqlToken> subpartitioning() {
    if (!tokens.accept("subpartitioned", "by")) {
      return List.of();
    }
    tokens.expect("(");
    if (tokens.peek().is(")")) {
      throw tokens.peek().syntaxError("an expression");
    }
    List<SqlToken> expression = tokens.takeBalancedUntil(Set.of(","));
    tokens.expect(")");
    return List.copyOf(expression);
  }

  private Optional<Partitioning> partitioning() {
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
      return Optional.of(new LayoutClauses.Hash(tokens.list(columnName), partitions()));
    }
    if (tokens.accept("bucket")) {
      List<SqlToken> keys = tokens.list(tokens::name);
      if (keys.size() > 1) {
        throw keys.get(1)
            .unsupported("BUCKET on several columns", "Iceberg's buckets have one key");
      }
      return Optional.of(new LayoutClauses.Bucket(keys.getFirst(), partitions()));
    }
    if (!tokens.accept("range")) {
      throw tokens.peek().syntaxError("HASH, RANGE or BUCKET");
    }
    List<OrderedColumn> keys = tokens.list(this::ordered);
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

  private OrderedColumn ordered() {
    SqlToken column = columnName.get();
    boolean descending = !tokens.accept("asc") && tokens.accept("desc");
    boolean nullsFirst =
        tokens.accept("nulls", "first") || (!tokens.accept("nulls", "last") && descending);
    return new OrderedColumn(column, new SortDirection(descending, nullsFirst));
  }

  private List<UntypedConstant> bound() {
    return tokens.peek().is("(")
        ? tokens.list(() -> UntypedConstant.parse(tokens))
        : List.of(UntypedConstant.parse(tokens));
  }

  /** The clauses, after PostgreSQL's options for a table's storage. */
  LayoutClauses afterStorageOptions() {
    if (tokens.accept("with")) {
      // Parameters such as fillfactor only tune PostgreSQL's storage.
      tokens.takeParenthesized();
    }
    if (tokens.accept("on", "commit") && !tokens.accept("preserve", "rows")) {
      throw tokens
          .peek()
          .unsupported("ON COMMIT, other than PRESERVE ROWS,", "drop the table yourself");
    }
    return clauses();
  }
}
