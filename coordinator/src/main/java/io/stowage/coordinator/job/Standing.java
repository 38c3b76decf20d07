package io.stowage.coordinator.job;

import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.placement.Topology;
import io.stowage.coordinator.membership.View;

/**
 * A job's access to this coordinator's identity and the cluster's topology. It refreshes them, with
 * retries, when the job needs a newer version.
 */
public record Standing(View view) {
  public CoordinatorId self() {
    return view.self();
  }

  /**
   * Registers this coordinator again after the catalog has declared it dead, and returns its new
   * id.
   */
  CoordinatorId successor() {
    refresh();
    return view.self();
  }

  /** The last topology that was read. This never blocks. */
  public Topology topology() {
    return view.topology();
  }

  public Topology topology(long atLeast) {
    Topology known = view.topology();
    return known.version() >= atLeast ? known : refresh();
  }

  public Topology refresh() {
    return InsistentCatalog.insist(view::refresh);
  }
}
