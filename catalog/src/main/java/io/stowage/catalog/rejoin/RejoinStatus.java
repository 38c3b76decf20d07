package io.stowage.catalog.rejoin;

/** How far a member has come in rejoining, which decides what it may do in Raft. */
public sealed interface RejoinStatus {
  /** It is still querying the other members, and takes no part in Raft. */
  record Inquiring(String detail) implements RejoinStatus {}

  /**
   * It accepts log entries, but does not vote, stand for election or answer clients.
   *
   * @param fence no term that it took part in before can commit or elect anything from here on
   * @param goal a log that reaches this has every entry committed before the fence
   * @param source a member whose log reaches the goal
   */
  record CatchingUp(long fence, RaftLogPosition goal, int source) implements RejoinStatus {}

  /** A full member. */
  record Voting() implements RejoinStatus {}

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
      case CatchingUp catchingUp -> term >= catchingUp.fence();
      case Voting _ -> !RaftTermEpochs.isFence(term);
    };
  }

  /**
   * Whether a member with this status, term and log may send its log to one that is catching up. In
   * a fence term no leader is changing that log.
   */
  default boolean maySendLog(CatchingUp receiver, long term, RaftLogPosition log) {
    return votes() && term == receiver.fence() && log.reaches(receiver.goal());
  }
}
