package io.stowage.catalog.rejoin;

/**
 * A member's response to a {@link Question}.
 *
 * @param life a random number, drawn each time the member starts
 * @param epoch the highest that it has promised or has had a term in
 */
public record Report(
    Question question, int member, long life, Memory memory, long epoch, Position log) {
  /** How far a member's disk can be trusted. */
  public enum Memory {
    /** It was found empty or damaged, and has not been caught up since. */
    BLANK,
    /** It looks intact, but so does an old copy. */
    UNPROVEN,
    /** The member has caught up since it last started. */
    SOUND;

    public static Memory of(Standing standing, boolean blank) {
      return standing.votes() ? SOUND : blank ? BLANK : UNPROVEN;
    }
  }
}
