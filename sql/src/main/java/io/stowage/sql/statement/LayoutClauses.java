package io.stowage.sql.statement;

import io.stowage.model.type.SortDirection;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * A layout as it was written; any part may be missing.
 *
 * @param subpartitionedBy the tokens of the expression, the last of which only marks its end
 */
public record LayoutClauses(
    Optional<Partitioning> partitioning,
    List<SqlToken> subpartitionedBy,
    List<OrderedColumn> sortedBy) {
  public static final LayoutClauses NONE =
      new LayoutClauses(Optional.empty(), List.of(), List.of());

  /** The clause that says how rows are spread. */
  public sealed interface Partitioning {}

  /** PARTITIONED BY HASH. */
  public record Hash(List<SqlToken> keys, OptionalInt partitions) implements Partitioning {}

  /** PARTITIONED BY BUCKET, which routes rows as Iceberg's bucket transform does. */
  public record Bucket(SqlToken key, OptionalInt partitions) implements Partitioning {}

  /**
   * PARTITIONED BY RANGE; each of the {@code bounds} has values for the first keys.
   *
   * @param zone that of the bounds, if it is not the session's
   */
  public record Range(
      List<OrderedColumn> keys,
      OptionalInt partitions,
      List<List<UntypedConstant>> bounds,
      Optional<SqlTimeZone> zone)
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
    return new LayoutClauses(
        partitioning.map(
            clause ->
                clause instanceof Range range
                    ? new Range(range.keys(), range.partitions(), range.bounds(), Optional.of(zone))
                    : clause),
        subpartitionedBy,
        sortedBy);
  }
}
