package io.stowage.catalog.access;

import io.stowage.model.access.Privilege;
import io.stowage.model.external.Location;

/** A location, and what one user may do under it. */
public record UsableLocation(GrantedLocation granted, boolean readable, boolean writable) {
  public Location location() {
    return granted.location();
  }

  public boolean allows(Privilege privilege) {
    return privilege == Privilege.SELECT ? readable : writable;
  }
}
