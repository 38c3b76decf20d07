package io.stowage.sql.statement;

import io.stowage.model.type.Direction;
import io.stowage.sql.text.Token;
import io.stowage.sql.text.Tokens;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/** A layout as it was written; either part may be missing. */
public record LayoutClauses(Optional<Spreading> spreading, List<Ordered> sortedBy) {
  public static final LayoutClauses NONE = new LayoutClauses(Optional.empty(), List.of());

  /** The clause that says how rows are spread. */
  public sealed interface Spreading {}

  /** PARTITIONED BY HASH. */
  public record Hash(List<Token> keys, OptionalInt partitions) implements Spreading {}

  /** PARTITIONED BY RANGE; each of the {@code bounds} has values for the first keys. */
  public record Range(List<Ordered> keys, OptionalInt partitions, List<List<Constant>> bounds)
      implements Spreading {}

  /** REPLICATED. */
  public record Replicated() implements Spreading {}

  /** UNPARTITIONED. */
  public record Unpartitioned(OptionalInt partitions) implements Spreading {}

  /** A column's name and a direction. */
  public record Ordered(Token column, Direction direction) {}

  /** Parses a text that holds layout clauses and nothing else. */
  public static LayoutClauses parse(String text) {
    Tokens tokens = Tokens.of(text);
    LayoutClauses clauses = new LayoutParser(tokens).clauses();
    tokens.expectEnd();
    return clauses;
  }
}
