package io.stowage.model.expr;

import java.util.Optional;

/**
 * The rows of its window partition that a window function sees.
 *
 * @param start how far the first row is from the current one, negative for PRECEDING and zero for
 *     CURRENT ROW; empty for UNBOUNDED. For ROWS a BIGINT. For RANGE, unless zero, a distance along
 *     the only sort key: of that key's kind and scale, in days for DATE, in microseconds for
 *     TIMESTAMP.
 * @param end likewise for the last row
 */
public record WindowFrame(Unit unit, Optional<Literal> start, Optional<Literal> end) {
  public static final Optional<Literal> CURRENT_ROW = Optional.of(Literal.bigint(0));
  public static final WindowFrame WHOLE =
      new WindowFrame(Unit.ROWS, Optional.empty(), Optional.empty());
  public static final WindowFrame UP_TO_PEERS =
      new WindowFrame(Unit.RANGE, Optional.empty(), CURRENT_ROW);

  /** Whether the frame's offsets count rows or a difference in the sort key. */
  public enum Unit {
    ROWS,
    RANGE
  }
}
