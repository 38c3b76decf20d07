package io.stowage.coordinator.job;

import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.placement.Topology;
import io.stowage.coordinator.membership.View;

/** Who this coordinator is and what it knows of the other nodes, as fresh as a job needs it. */
record Standing(View view) {
  CoordinatorId self() {
    return view.self();
  }

  /** The incarnation that follows one which the catalog has disowned. */
  CoordinatorId successor() {
    refresh();
    return view.self();
  }

  /** As last heard of. It never blocks. */
  Topology topology() {
    return view.topology();
  }

  Topology topology(long atLeast) {
    Topology known = view.topology();
    return known.version() >= atLeast ? known : refresh();
  }

  Topology refresh() {
    return InsistentCatalog.insist(view::refresh);
  }
}
