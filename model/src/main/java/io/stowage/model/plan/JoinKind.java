package io.stowage.model.plan;

/** Which rows a join returns. */
public enum JoinKind {
  INNER,
  LEFT,
  RIGHT,
  FULL,
  /** Each left row that has a match, once. */
  SEMI,
  /** Each left row that has no match. */
  ANTI;

  /** Whether a side's columns are NULL in rows that the other side could not match. */
  public boolean pads(JoinSide side) {
    return this == FULL || this == (side == JoinSide.LEFT ? RIGHT : LEFT);
  }

  /** Whether rows of a side that have no match are returned. */
  public boolean keepsUnmatched(JoinSide side) {
    return pads(side.other()) || (this == ANTI && side == JoinSide.LEFT);
  }

  /** Whether the join only filters its left input. */
  public boolean isFilter() {
    return this == SEMI || this == ANTI;
  }

  /**
   * Whether the join must know if a row of this side matched anywhere in the other input. Such a
   * side cannot be broadcast, and as the build side of a hash join its rows are returned last.
   */
  public boolean tracksMatchesOf(JoinSide side) {
    return keepsUnmatched(side) || (this == SEMI && side == JoinSide.LEFT);
  }
}
