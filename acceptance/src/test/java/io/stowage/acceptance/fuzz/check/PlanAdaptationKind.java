package io.stowage.acceptance.fuzz.check;

/** A way in which a running job can deviate from its first plan. */
public enum PlanAdaptationKind {
  BROADCAST_REFUSED,
  BROADCAST_FOUND,
  ROWS_COUNTED,
  WIDTH_CHANGED,
  HOT_KEYS_SPLIT,
  BOUNDS_SAMPLED,
  HOLDERS_ALIGNED,
  REPLICA_MISSING,
  SPILLED
}
