package io.stowage.cli.node;

import java.util.Locale;

/** What a node does. */
public enum Role {
  CATALOG,
  COORDINATOR,
  WORKER;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
