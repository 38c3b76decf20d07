package io.stowage.catalog.rejoin;

/**
 * The request that a rejoining member sends to every member, itself included. Each step only raises
 * a number, so a late or repeated request does no harm.
 *
 * @param incarnation the sender's incarnation
 * @param round the sender's count of requests. With the incarnation, it matches a response to its
 *     request.
 */
public record RejoinRequest(long incarnation, int round, Step step, long epoch) {
  /** What the receiver does before it responds. */
  public enum Step {
    /** It changes nothing. */
    INSPECT,
    /** Records on disk that the epoch may come into use. */
    PROMISE,
    /** Raises its Raft term to the epoch's fence, and so takes no more part in any earlier term. */
    FENCE
  }
}
