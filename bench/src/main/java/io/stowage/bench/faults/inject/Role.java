package io.stowage.bench.faults.inject;

/** The role of a node that a fault can hit. */
public enum Role {
  CATALOG,
  COORDINATOR,
  WORKER
}
