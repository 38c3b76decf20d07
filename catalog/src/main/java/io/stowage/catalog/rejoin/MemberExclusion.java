package io.stowage.catalog.rejoin;

import java.util.Comparator;
import java.util.List;

/**
 * A member's announcement that it exchanges no Raft messages with some others. See {@link
 * ExclusionProtocol}.
 *
 * @param term the member's term when it announced this
 * @param serial counts the announcements of one incarnation
 * @param excluded in ascending order. It is empty if the member wants to end its exclusion.
 * @param log a log that reaches this has every entry that the member has helped to commit before
 */
public record MemberExclusion(
    int member, long term, long serial, List<Integer> excluded, RaftLogPosition log) {
  /** This holds across a member's incarnations, since each begins with a higher term. */
  static final Comparator<MemberExclusion> OLDEST_FIRST =
      Comparator.comparingLong(MemberExclusion::term).thenComparingLong(MemberExclusion::serial);
}
