package io.stowage.storage.objectstore;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.Location;
import java.nio.file.Path;

/** The errors that all stores have in common. */
final class ObjectStoreErrors {
  private ObjectStoreErrors() {}

  static StowageException missing(String url) {
    return new StowageException(SqlState.UNDEFINED_FILE, url + " does not exist");
  }

  static StowageException changed(String url) {
    return new StowageException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        url + " changed while the job was reading it; run the job again once the file is complete");
  }

  static StowageException outside(String url, Location location) {
    return new StowageException(
        SqlState.INSUFFICIENT_PRIVILEGE,
        "permission denied: %s leads outside %s".formatted(url, location));
  }

  static StowageException foreignLink(Path link, Location location) {
    return new StowageException(
        SqlState.INSUFFICIENT_PRIVILEGE,
        ("permission denied: the path of %s leads through %s, a link that belongs neither to root"
                + " nor to the nodes' account; change its owner, or give the location the real path")
            .formatted(location, link));
  }

  /** A URL may come from a file's metadata and not from the parser, so it is checked again. */
  static void requireUnder(Location location, String url) {
    if (!location.contains(ExternalUrls.canonical(url))) {
      throw outside(url, location);
    }
  }

  static StowageException interrupted(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new StowageException(
        SqlState.QUERY_CANCELED, "a request to a store was interrupted", cause);
  }
}
