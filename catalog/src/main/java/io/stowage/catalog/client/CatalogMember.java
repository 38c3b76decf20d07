package io.stowage.catalog.client;

import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.Optional;

/**
 * A member of the catalog, as a client sees it. A member that has never answered is named by its
 * address.
 */
public record CatalogMember(
    String name,
    String machine,
    NodeAddress address,
    State state,
    Optional<SoftwareRelease> release) {
  public enum State {
    UP,
    /** It answers, but has not caught up or knows no leader. */
    JOINING,
    DOWN
  }
}
