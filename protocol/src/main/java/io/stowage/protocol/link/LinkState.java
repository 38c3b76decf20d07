package io.stowage.protocol.link;

/** What a worker has measured of its network link. */
public enum LinkState {
  /** It is fast, or nothing waits for it. */
  FREE,
  /** It is slow, and transfers wait for it. */
  LIMIT
}
