package io.stowage.catalog.rejoin;

/** What a member may do. */
public sealed interface Standing {
  /** Takes no part in Raft at all. */
  record Inquiring(String detail) implements Standing {}

  /**
   * Accepts entries, but neither votes, stands nor answers clients.
   *
   * @param fence no term that it took part in before can commit or elect anything from here on
   * @param goal a log that reaches this has every entry committed before the fence
   * @param tutor a member whose log does
   */
  record Learning(long fence, Position goal, int tutor) implements Standing {}

  /** A full member. */
  record Voting() implements Standing {}

  default boolean votes() {
    return this instanceof Voting;
  }

  /** Entries under a fence come from a tutor; all others from a leader. */
  default boolean acceptsEntries(long term) {
    return switch (this) {
      case Inquiring _ -> false;
      case Learning learning -> term >= learning.fence();
      case Voting _ -> !Epochs.isFence(term);
    };
  }

  /**
   * Whether a member with this standing, term and log may hand its log to a pupil. No leader is
   * changing it then.
   */
  default boolean mayTeach(Learning pupil, long term, Position log) {
    return votes() && term == pupil.fence() && log.reaches(pupil.goal());
  }
}
