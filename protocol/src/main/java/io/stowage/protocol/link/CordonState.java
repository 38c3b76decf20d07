package io.stowage.protocol.link;

/**
 * Whether a worker is to get no new tasks. Its process owns this state, so a restart ends a cordon.
 *
 * @param version rises with each change, because heartbeats can overtake each other
 */
public record CordonState(Kind kind, long version) {
  public static final CordonState NONE = new CordonState(Kind.NONE, 0);

  public enum Kind {
    NONE,
    /** An operator has cordoned it. */
    CORDONED,
    /** It has been told to stop, so the end of its process is no crash. */
    STOPPING
  }

  public boolean isCordoned() {
    return kind != Kind.NONE;
  }

  /** A stop cannot be taken back. */
  public CordonState changedTo(Kind next) {
    return kind == Kind.STOPPING ? this : new CordonState(next, version + 1);
  }

  public CordonState orIfLater(CordonState other) {
    return other.version > version ? other : this;
  }
}
