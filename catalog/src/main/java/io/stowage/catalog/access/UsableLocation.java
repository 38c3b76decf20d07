package io.stowage.catalog.access;

import io.stowage.model.access.Privilege;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.Location;
import java.util.List;

/** A location, and what one user may do under it. */
public record UsableLocation(GrantedLocation granted, boolean readable, boolean writable) {
  public Location location() {
    return granted.location();
  }

  public boolean allows(Privilege privilege) {
    return privilege == Privilege.SELECT ? readable : writable;
  }

  /** Throws unless a user who may use these locations may write to a URL under the named one. */
  public static void requireWritable(List<UsableLocation> usable, String location, String url) {
    if (usable.stream()
        .noneMatch(
            it ->
                it.writable()
                    && it.location().name().equals(location)
                    && it.location().contains(url))) {
      throw new StowageException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for %s: the right to write under location \"%s\" was lost while the job ran"
              .formatted(url, location));
    }
  }
}
