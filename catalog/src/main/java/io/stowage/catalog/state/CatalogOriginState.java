package io.stowage.catalog.state;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.origin.CatalogOrigin;
import java.util.Optional;

/**
 * Records this catalog's origin, and whether it was founded by mistake. Members that have lost all
 * their disks cannot tell that they had a catalog before, but that catalog's workers and
 * coordinators can.
 *
 * @param origin empty until the first coordinator registers
 * @param predecessor an earlier catalog of this cluster, which some node remembers
 */
record CatalogOriginState(Optional<CatalogOrigin> origin, Optional<CatalogOrigin> predecessor) {
  static final CatalogOriginState BLANK =
      new CatalogOriginState(Optional.empty(), Optional.empty());

  CatalogOriginState founded(CatalogOrigin proposed) {
    return origin.isPresent() ? this : new CatalogOriginState(Optional.of(proposed), predecessor);
  }

  /**
   * Notes the origin that a node remembers. Only an earlier origin shows that this catalog was
   * founded by mistake.
   */
  CatalogOriginState afterSeeing(CatalogOrigin remembered) {
    return origin.map(remembered::precedes).orElse(true)
        ? new CatalogOriginState(origin, Optional.of(remembered))
        : this;
  }

  /**
   * Clears the predecessor, since an operator who restores a catalog has chosen it deliberately.
   */
  CatalogOriginState restored() {
    return new CatalogOriginState(origin, Optional.empty());
  }

  void requireNoPredecessor() {
    if (predecessor.isPresent()) {
      throw new StowageException(
          SqlState.CANNOT_CONNECT_NOW,
          "the catalog's members have lost their disks and started afresh, but a node remembers %s; nothing is answered or deleted until that is back: see `stowage catalog restore`"
              .formatted(predecessor.get()));
    }
  }

  CatalogOrigin require(CatalogOrigin remembered) {
    requireNoPredecessor();
    if (!origin.equals(Optional.of(remembered))) {
      throw new StowageException(
          SqlState.CANNOT_CONNECT_NOW,
          "this node belongs to %s, and not to %s; empty its folder, or bring that catalog back with `stowage catalog restore`"
              .formatted(remembered, origin.orElseThrow()));
    }
    return remembered;
  }
}
