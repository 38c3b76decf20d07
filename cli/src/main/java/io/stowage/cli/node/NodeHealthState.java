package io.stowage.cli.node;

import java.util.Locale;

/** The health of a node, as {@code stowage status} shows it. */
public enum NodeHealthState {
  UP,
  /** Running, but still starting, catching up or waiting for the others. */
  JOINING,
  /** Not running, or not answering. */
  DOWN;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
