package io.stowage.catalog.rejoin;

/**
 * What a rejoining member asks the others, and itself. Each step only raises a number, so a late or
 * repeated question does no harm.
 *
 * @param life the asker's, and {@code round} its count of questions: together they match an answer
 *     to its question
 */
public record Question(long life, int round, Step step, long epoch) {
  /** What a member does before it reports. */
  public enum Step {
    /** Nothing. */
    LOOK,
    /** Records on disk that the epoch may come into use. */
    PROMISE,
    /** Raises its Raft term to the epoch's fence, and so takes no more part in any earlier term. */
    FENCE
  }
}
