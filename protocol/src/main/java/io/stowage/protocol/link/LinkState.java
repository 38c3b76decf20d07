package io.stowage.protocol.link;

/** What a worker has measured of its network link, from the best state to the worst. */
public enum LinkState {
  /** It has shown that it carries bytes faster than a core could save them. */
  FAST,
  /** It has not shown that, but nothing waits for it. */
  UNPROVEN,
  /** It is slow, and transfers wait for it. */
  LIMIT
}
