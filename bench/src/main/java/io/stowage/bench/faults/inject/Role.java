package io.stowage.bench.faults.inject;

/** What a node does. */
public enum Role {
  CATALOG,
  COORDINATOR,
  WORKER
}
