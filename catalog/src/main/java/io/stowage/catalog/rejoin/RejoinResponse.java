package io.stowage.catalog.rejoin;

import java.util.List;

/**
 * A member's response to a {@link RejoinRequest}.
 *
 * @param incarnation a random number, drawn each time the member starts
 * @param epoch the highest that it has promised or has had a term in
 * @param exclusions those of which it is a witness
 */
public record RejoinResponse(
    RejoinRequest request,
    int member,
    long incarnation,
    DiskState diskState,
    long epoch,
    RaftLogPosition log,
    List<MemberExclusion> exclusions) {
  /** How far a member's disk can be trusted. */
  public enum DiskState {
    /** It was found empty or damaged, and has not been caught up since. */
    BLANK,
    /** It looks intact, but so does an old copy. */
    UNPROVEN,
    /** The member has caught up since it last started. */
    CAUGHT_UP;

    public static DiskState of(RejoinStatus status, boolean blank) {
      return status.votes() ? CAUGHT_UP : blank ? BLANK : UNPROVEN;
    }
  }
}
