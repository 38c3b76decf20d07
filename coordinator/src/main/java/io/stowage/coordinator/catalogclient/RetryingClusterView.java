package io.stowage.coordinator.catalogclient;

import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.coordinator.membership.ClusterView;

/**
 * A job's access to this coordinator's identity and the cluster's topology. It refreshes them, with
 * retries, when the job needs a newer version.
 */
public record RetryingClusterView(ClusterView view) {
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
  public ClusterTopology topology() {
    return view.topology();
  }

  public ClusterTopology topology(long atLeast) {
    ClusterTopology known = view.topology();
    return known.version() >= atLeast ? known : refresh();
  }

  public ClusterTopology refresh() {
    return RetryingCatalog.withRetries(view::refresh);
  }
}
