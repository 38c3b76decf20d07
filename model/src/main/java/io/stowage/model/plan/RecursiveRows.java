package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Rows of a WITH RECURSIVE. It is a whole shared subplan, which no task runs: the coordinator
 * supplies its rows, round by round.
 *
 * <pre>
 *   $0  the first term
 *   $1  RecursiveRows                 stands for the rows of the round before
 *   $2  the recursive term, which reads $1
 *   $3  RecursiveRows of $0 and $2    the rows of all rounds
 * </pre>
 *
 * @param rounds how the rows of all rounds are computed; empty for rows that are only read
 */
public record RecursiveRows(List<Column> columns, Optional<Rounds> rounds)
    implements LogicalOperator, PhysicalOperator {
  public RecursiveRows {
    columns = List.copyOf(columns);
  }

  /**
   * The shared subplans of a recursion. Each scan has a column for each of the recursion's.
   *
   * @param previous where {@code next} reads the rows of the round before
   * @param earlier where it reads those of all rounds so far, to leave them out for UNION
   * @param all for UNION, those together with the rows of {@code next}
   */
  public record Rounds(
      MaterializedScan first,
      MaterializedScan next,
      MaterializedScan previous,
      Optional<MaterializedScan> earlier,
      Optional<MaterializedScan> all) {
    public Stream<MaterializedScan> scans() {
      return Stream.of(Stream.of(first, next), supplied(), all.stream()).flatMap(scans -> scans);
    }

    /** The subplans whose rows differ from round to round by themselves. */
    public Stream<MaterializedScan> supplied() {
      return Stream.concat(Stream.of(previous), earlier.stream());
    }

    public Rounds map(UnaryOperator<MaterializedScan> change) {
      return new Rounds(
          change.apply(first),
          change.apply(next),
          change.apply(previous),
          earlier.map(change),
          all.map(change));
    }
  }

  public static Optional<Rounds> roundsOf(Operator operator) {
    return operator instanceof RecursiveRows rows ? rows.rounds : Optional.empty();
  }

  /** The reads of shared subplans that any operator makes. */
  public static Stream<MaterializedScan> scansOf(Operator operator) {
    return operator instanceof MaterializedScan scan
        ? Stream.of(scan)
        : roundsOf(operator).stream().flatMap(Rounds::scans);
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return columns;
  }
}
