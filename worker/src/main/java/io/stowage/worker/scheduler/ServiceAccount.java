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

  /** The tree is walked only once recent service has faded this far, as it may have many users. */
  private static final double FADED_BEFORE_WALK = 0.25;

  private final Map<Object, ServiceAccount> children = new HashMap<>();
  private final ServiceAccount root;

  /** In the root: the factors by which all the tree's figures have yet to be multiplied. */
  private double recentFactor = 1;

  private double lastingFactor = 1;
  private double recent;
  private double lasting;

  /** Whether it has left the tree, so that whoever still refers to it must look it up again. */
  boolean isForgotten;

  ServiceAccount() {
    root = this;
  }

  private ServiceAccount(ServiceAccount root) {
    this.root = root;
  }

  /** Decides who gets a core. */
  double recentNanos() {
    return recent * root.recentFactor;
  }

  /** Decides who gets a place, which is held for far longer. */
  double lastingNanos() {
    return lasting * root.lastingFactor;
  }

  ServiceAccount child(Object key) {
    return children.computeIfAbsent(key, _ -> new ServiceAccount(root));
  }

  Set<Object> keys() {
    return children.keySet();
  }

  void add(long nanos) {
    recent += (double) nanos / root.recentFactor;
    lasting += (double) nanos / root.lastingFactor;
  }

  /** Keeps these fractions of the service in all accounts. Only for the root. */
  void decay(double recentKept, double lastingKept) {
    recentFactor *= recentKept;
    lastingFactor *= lastingKept;
    if (recentFactor < FADED_BEFORE_WALK) {
      applyFactors();
      recentFactor = 1;
      lastingFactor = 1;
    }
  }

  private void applyFactors() {
    for (ServiceAccount child : children.values()) {
      child.recent = child.recentNanos();
      child.lasting = child.lastingNanos();
      child.isForgotten = child.lasting < LEAST_NANOS;
      child.applyFactors();
    }
    children.values().removeIf(child -> child.isForgotten);
  }
}
