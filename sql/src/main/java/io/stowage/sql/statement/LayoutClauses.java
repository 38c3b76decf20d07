package io.stowage.sql.statement;

import io.stowage.model.type.SortDirection;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Supplier;

/**
 * A layout as it was written; any part may be missing.
 *
 * @param subpartitionedBy the tokens of the expression, the last of which only marks its end
 * @param zone the one in which they were written, if it is not the session's
 */
public record LayoutClauses(
    Optional<Partitioning> partitioning,
    List<SqlToken> subpartitionedBy,
    List<OrderedColumn> sortedBy,
    Optional<SqlTimeZone> zone) {
  public static final LayoutClauses NONE =
      new LayoutClauses(Optional.empty(), List.of(), List.of());

  public LayoutClauses(
      Optional<Partitioning> partitioning,
      List<SqlToken> subpartitionedBy,
      List<OrderedColumn> sortedBy) {
    this(partitioning, subpartitionedBy, sortedBy, Optional.empty());
  }

  /** The clause that says how rows are spread. */
  public sealed interface Partitioning {}

  /** PARTITIONED BY HASH. */
  public record Hash(List<SqlToken> keys, OptionalInt partitions) implements Partitioning {}

  /** PARTITIONED BY BUCKET, which routes rows as Iceberg's bucket transform does. */
  public record Bucket(SqlToken key, OptionalInt partitions) implements Partitioning {}

  /** PARTITIONED BY RANGE; each of the {@code bounds} has values for the first keys. */
  public record Range(
      List<OrderedColumn> keys, OptionalInt partitions, List<List<UntypedConstant>> bounds)
      implements Partitioning {}

  /** REPLICATED. */
  public record Replicated() implements Partitioning {}

  /** UNPARTITIONED. */
  public record Unpartitioned(OptionalInt partitions) implements Partitioning {}

  /** A column's name and a direction. */
  public record OrderedColumn(SqlToken column, SortDirection direction) {}

  /** Parses a text that holds layout clauses and nothing else. */
  public static LayoutClauses parse(String text) {
    TokenCursor tokens = TokenCursor.of(text);
    LayoutClauses clauses = new LayoutClauseParser(tokens).clauses();
    tokens.expectEnd();
    return clauses;
  }

  /** The same clauses, as they were meant by a session in this zone. */
  public LayoutClauses writtenIn(SqlTimeZone zone) {
    return new LayoutClauses(partitioning, subpartitionedBy, sortedBy, Optional.of(zone));
  }

  /** Reads a part of the clauses in the zone in which they were written. */
  public <T> T inTheirZone(Supplier<T> reading) {
    return zone.orElseGet(SqlTimeZone::current).apply(reading);
  }
}
