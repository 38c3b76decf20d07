package io.stowage.coordinator.request;

/** The values of the setting {@code incremental}. */
public enum IncrementalMode {
  /** A job that recurs recomputes only what has changed, where that costs less. */
  ON,
  OFF,
  /** It does so wherever that is right, whatever it costs. This is for testing on small tables. */
  ALWAYS
}
