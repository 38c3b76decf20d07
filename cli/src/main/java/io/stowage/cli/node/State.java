package io.stowage.cli.node;

import java.util.Locale;

/** How far a node has come. */
public enum State {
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
