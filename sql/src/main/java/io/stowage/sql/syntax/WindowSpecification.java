package io.stowage.sql.syntax;

import io.stowage.model.expr.Frame;
import io.stowage.sql.text.Token;
import java.util.List;
import java.util.Optional;

/**
 * What follows OVER, or a definition in the WINDOW clause.
 *
 * @param base the named window that this one is, or adds to
 */
public record WindowSpecification(
    Optional<Token> base,
    List<Expression> partitionBy,
    List<SortItem> orderBy,
    Optional<FrameClause> frame) {

  /** ROWS or RANGE, with both bounds spelled out. */
  public record FrameClause(Token token, Frame.Unit unit, Bound start, Bound end) {}

  /**
   * One end of a frame.
   *
   * @param sign -1 for PRECEDING, 0 for CURRENT ROW and 1 for FOLLOWING
   * @param offset empty for UNBOUNDED and for CURRENT ROW
   */
  public record Bound(int sign, Optional<Expression> offset) {
    public static final Bound CURRENT_ROW = new Bound(0, Optional.empty());

    public boolean isUnbounded() {
      return sign != 0 && offset.isEmpty();
    }
  }
}
