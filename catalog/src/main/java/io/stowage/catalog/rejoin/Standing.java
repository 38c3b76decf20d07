package io.stowage.catalog.rejoin;

/** How far a member has come in rejoining, which decides what it may do in Raft. */
public sealed interface Standing {
  /** It is still querying the other members, and takes no part in Raft. */
  record Inquiring(String detail) implements Standing {}

  /**
   * It accepts log entries, but does not vote, stand for election or answer clients.
   *
   * @param fence no term that it took part in before can commit or elect anything from here on
   * @param goal a log that reaches this has every entry committed before the fence
   * @param tutor a member whose log reaches the goal
   */
  record Learning(long fence, Position goal, int tutor) implements Standing {}

  /** A full member. */
  record Voting() implements Standing {}

  default boolean votes() {
    return this instanceof Voting;
  }

  /**
   * Whether it accepts entries of this term. Entries in a fence term come from another member's log
   * transfer, and all others from a leader.
   */
  default boolean acceptsEntries(long term) {
    return switch (this) {
      case Inquiring _ -> false;
      case Learning learning -> term >= learning.fence();
      case Voting _ -> !Epochs.isFence(term);
    };
  }

  /**
   * Whether a member with this status, term and log may send its log to one that is catching up. In
   * a fence term no leader is changing that log.
   */
  default boolean mayTeach(Learning pupil, long term, Position log) {
    return votes() && term == pupil.fence() && log.reaches(pupil.goal());
  }
}
