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
 * @param days present if the distances along a TIMESTAMPTZ have days that may not be 24 hours long
 */
public record WindowFrame(
    Unit unit, Optional<Literal> start, Optional<Literal> end, Optional<CalendarDays> days) {
  public static final Optional<Literal> CURRENT_ROW = Optional.of(Literal.bigint(0));
  public static final WindowFrame WHOLE =
      new WindowFrame(Unit.ROWS, Optional.empty(), Optional.empty());
  public static final WindowFrame UP_TO_PEERS =
      new WindowFrame(Unit.RANGE, Optional.empty(), CURRENT_ROW);

  public WindowFrame(Unit unit, Optional<Literal> start, Optional<Literal> end) {
    this(unit, start, end, Optional.empty());
  }

  /**
   * How many days of a zone's calendar are in each distance, where they count as 24 hours. They
   * keep the time on the clock.
   */
  public record CalendarDays(String zone, long inStart, long inEnd) {}

  /** Whether the frame's offsets count rows or a difference in the sort key. */
  public enum Unit {
    ROWS,
    RANGE
  }
}
