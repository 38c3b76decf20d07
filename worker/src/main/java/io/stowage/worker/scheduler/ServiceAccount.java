package io.stowage.worker.scheduler;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The time that a group of tasks has run, of which earlier time counts for ever less. Accounts form
 * a tree, and each shares its parent's time with its siblings.
 */
final class ServiceAccount {
  /** An account with less is forgotten. */
  private static final double LEAST_NANOS = FairShareOrder.MARGIN_NANOS / 100.0;

  private final Map<Object, ServiceAccount> children = new HashMap<>();

  /** Decides who gets a core. */
  double recentNanos;

  /** Decides who gets a place, which is held for far longer. */
  double lastingNanos;

  /** Whether it has left the tree, so that whoever still refers to it must look it up again. */
  boolean isForgotten;

  ServiceAccount child(Object key) {
    return children.computeIfAbsent(key, _ -> new ServiceAccount());
  }

  Set<Object> keys() {
    return children.keySet();
  }

  void add(long nanos) {
    recentNanos += (double) nanos;
    lastingNanos += (double) nanos;
  }

  /** Keeps these fractions of the service in all accounts below this one. */
  void decay(double recentKept, double lastingKept) {
    for (ServiceAccount child : children.values()) {
      child.recentNanos *= recentKept;
      child.lastingNanos *= lastingKept;
      child.isForgotten = child.lastingNanos < LEAST_NANOS;
      child.decay(recentKept, lastingKept);
    }
    children.values().removeIf(child -> child.isForgotten);
  }
}
