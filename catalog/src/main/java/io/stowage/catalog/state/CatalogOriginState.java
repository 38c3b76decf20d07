package io.stowage.catalog.state;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.origin.CatalogOrigin;
import java.util.Optional;

/**
 * Records this catalog's origin, and whether it was founded by mistake or has gone back in time.
 * Members on empty or old disks cannot tell that they once knew more, but workers and coordinators
 * can.
 *
 * @param origin empty until the first coordinator registers
 * @param predecessor an earlier catalog of this cluster, which some node remembers
 * @param forgotten a number of the sequence that some node has been given and that this catalog has
 *     not issued, or 0
 * @param continuedBackup if the cluster was restored from a folder, that folder's latest backup
 *     then
 */
record CatalogOriginState(
    Optional<CatalogOrigin> origin,
    Optional<CatalogOrigin> predecessor,
    long forgotten,
    Optional<String> continuedBackup) {
  static final CatalogOriginState BLANK =
      new CatalogOriginState(Optional.empty(), Optional.empty(), 0, Optional.empty());

  CatalogOriginState founded(CatalogOrigin proposed) {
    return origin.isPresent()
        ? this
        : new CatalogOriginState(Optional.of(proposed), predecessor, forgotten, continuedBackup);
  }

  /**
   * Notes the origin that a node remembers. Only an earlier origin shows that this catalog was
   * founded by mistake.
   */
  CatalogOriginState afterSeeing(CatalogOrigin remembered) {
    return origin.map(remembered::precedes).orElse(true)
        ? new CatalogOriginState(origin, Optional.of(remembered), forgotten, continuedBackup)
        : this;
  }

  /**
   * Lets the catalog answer again, since an operator who restores a catalog has chosen it
   * deliberately.
   */
  CatalogOriginState restored() {
    return new CatalogOriginState(origin, Optional.empty(), 0, continuedBackup);
  }

  CatalogOriginState afterForgetting(long number) {
    return new CatalogOriginState(origin, predecessor, number, continuedBackup);
  }

  CatalogOriginState continuing(String backup) {
    return new CatalogOriginState(origin, predecessor, forgotten, Optional.of(backup));
  }

  boolean isTrusted() {
    return forgotten == 0 && predecessor.isEmpty();
  }

  void requireTrusted() {
    if (forgotten != 0) {
      throw new StowageException(
          SqlState.CANNOT_CONNECT_NOW,
          "the catalog has gone back in time, as on old disks, and has forgotten writes: a node knows of its change number %d, and it does not; nothing is answered or deleted until you give every member the log of a right disk (see docs/catalog.md) or run `stowage catalog restore`; to accept the loss, restore what `stowage catalog backup` writes now"
              .formatted(forgotten));
    }
    if (predecessor.isPresent()) {
      throw new StowageException(
          SqlState.CANNOT_CONNECT_NOW,
          "the catalog's members have lost their disks and started afresh, but a node remembers %s; nothing is answered or deleted until that is back: see `stowage catalog restore`"
              .formatted(predecessor.get()));
    }
  }

  CatalogOrigin require(CatalogOrigin remembered) {
    requireTrusted();
    if (!origin.equals(Optional.of(remembered))) {
      throw new StowageException(
          SqlState.CANNOT_CONNECT_NOW,
          "this node belongs to %s, and not to %s; empty its folder, or bring that catalog back with `stowage catalog restore`"
              .formatted(remembered, origin.orElseThrow()));
    }
    return remembered;
  }
}
