package io.stowage.cli.node;

import java.util.Locale;

/** The role of a node in the cluster. */
public enum NodeRole {
  CATALOG,
  COORDINATOR,
  WORKER;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
