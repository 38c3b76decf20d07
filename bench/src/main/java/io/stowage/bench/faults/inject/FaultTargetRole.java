package io.stowage.bench.faults.inject;

/** The role of a node that a fault can hit. */
public enum FaultTargetRole {
  CATALOG,
  COORDINATOR,
  WORKER
}
