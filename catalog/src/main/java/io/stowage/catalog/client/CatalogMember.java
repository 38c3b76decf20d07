package io.stowage.catalog.client;

import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.version.Release;
import java.util.Optional;

/**
 * A member of the catalog, as a client sees it. A member that has never answered is named by its
 * address.
 */
public record CatalogMember(
    String name, String machine, Address address, State state, Optional<Release> release) {
  public enum State {
    UP,
    /** It answers, but has not caught up or knows no leader. */
    JOINING,
    DOWN
  }
}
