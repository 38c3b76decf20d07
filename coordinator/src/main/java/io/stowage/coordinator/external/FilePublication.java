package io.stowage.coordinator.external;

import io.stowage.catalog.job.Publication;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.storage.objectstore.ObjectStore;

/** One file appears in one step, which its token allows only once. */
record FilePublication(Publication.SingleFile file, ObjectStore store)
    implements StartedPublication {
  /** For a link that leads outside the location, or credentials that may only write. */
  private static final String UNREADABLE = "unreadable";

  /** What {@link Publication.SingleFile#replacedVersion} is for a URL. */
  static String versionAt(ObjectStore store, String url) {
    try {
      return readVersion(store, url);
    } catch (StowageException e) {
      if (e.state() != SqlState.INSUFFICIENT_PRIVILEGE) {
        throw e;
      }
      return UNREADABLE;
    }
  }

  private static String readVersion(ObjectStore store, String url) {
    return store.find(url).map(found -> found.size() + " " + found.version()).orElse("");
  }

  /**
   * The version decides only if the pending file is gone, since others may have touched the file.
   * No other job can have published at the URL meanwhile. A store that gives equal bytes one
   * version may hide that the file appeared, but then nothing has changed either.
   */
  @Override
  public Outcome settle() {
    if (store.discard(file.url(), file.token())) {
      return Outcome.INTERRUPTED;
    }
    if (file.replacedVersion().equals(UNREADABLE)) {
      return new Outcome.Unknowable(
          new StowageException(
              SqlState.INSUFFICIENT_PRIVILEGE,
              "publishing was interrupted, and %s could not be read".formatted(file.url())));
    }
    return readVersion(store, file.url()).equals(file.replacedVersion())
        ? Outcome.INTERRUPTED
        : Outcome.PUBLISHED;
  }
}
