package io.stowage.sql.syntax;

import io.stowage.model.expr.WindowFrame;
import io.stowage.sql.lexer.SqlToken;
import java.util.List;
import java.util.Optional;

/**
 * What follows OVER, or a definition in the WINDOW clause.
 *
 * @param base the named window that this one is, or adds to
 */
public record WindowSpecification(
    Optional<SqlToken> base,
    List<ExpressionSyntax> partitionBy,
    List<OrderByItem> orderBy,
    Optional<FrameClause> frame) {

  /** ROWS or RANGE, with both bounds spelled out. */
  public record FrameClause(
      SqlToken token, WindowFrame.Unit unit, FrameBound start, FrameBound end) {}

  /**
   * One end of a frame.
   *
   * @param sign -1 for PRECEDING, 0 for CURRENT ROW and 1 for FOLLOWING
   * @param offset empty for UNBOUNDED and for CURRENT ROW
   */
  public record FrameBound(int sign, Optional<ExpressionSyntax> offset) {
    public static final FrameBound CURRENT_ROW = new FrameBound(0, Optional.empty());

    public boolean isUnbounded() {
      return sign != 0 && offset.isEmpty();
    }
  }
}
