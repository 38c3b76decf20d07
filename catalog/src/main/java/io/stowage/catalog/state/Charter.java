package io.stowage.catalog.state;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.origin.Origin;
import java.util.Optional;

/**
 * Records this catalog's origin, and whether it was founded by mistake. Members that have lost all
 * their disks cannot tell that they had a catalog before, but that catalog's workers and
 * coordinators can.
 *
 * @param origin empty until the first coordinator registers
 * @param predecessor an earlier catalog of this cluster, which some node remembers
 */
record Charter(Optional<Origin> origin, Optional<Origin> predecessor) {
  static final Charter BLANK = new Charter(Optional.empty(), Optional.empty());

  Charter founded(Origin proposed) {
    return origin.isPresent() ? this : new Charter(Optional.of(proposed), predecessor);
  }

  /**
   * Notes the origin that a node remembers. Only an earlier origin shows that this catalog was
   * founded by mistake.
   */
  Charter shown(Origin remembered) {
    return origin.map(remembered::precedes).orElse(true)
        ? new Charter(origin, Optional.of(remembered))
        : this;
  }

  /**
   * Clears the predecessor, since an operator who restores a catalog has chosen it deliberately.
   */
  Charter restored() {
    return new Charter(origin, Optional.empty());
  }

  void requireRightful() {
    if (predecessor.isPresent()) {
      throw new StowageException(
          SqlState.CANNOT_CONNECT_NOW,
          "the catalog's members have lost their disks and started afresh, but a node remembers %s; nothing is answered or deleted until that is back: see `stowage catalog restore`"
              .formatted(predecessor.get()));
    }
  }

  Origin require(Origin remembered) {
    requireRightful();
    if (!origin.equals(Optional.of(remembered))) {
      throw new StowageException(
          SqlState.CANNOT_CONNECT_NOW,
          "this node belongs to %s, and not to %s; empty its folder, or bring that catalog back with `stowage catalog restore`"
              .formatted(remembered, origin.orElseThrow()));
    }
    return remembered;
  }
}
