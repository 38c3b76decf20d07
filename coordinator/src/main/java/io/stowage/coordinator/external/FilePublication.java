package io.stowage.coordinator.external;

import io.stowage.catalog.job.Publication;
import io.stowage.storage.objectstore.ObjectStore;

/** One file appears in one step, which its token allows only once. */
record FilePublication(Publication.SingleFile file, ObjectStore store)
    implements StartedPublication {
  static String versionAt(ObjectStore store, String url) {
    return store.find(url).map(found -> found.size() + " " + found.version()).orElse("");
  }

  /**
   * No other job can have published at the URL meanwhile. A store that gives equal bytes one
   * version may hide that the file appeared, but then nothing has changed either.
   */
  @Override
  public Outcome settle() {
    store.discard(file.url(), file.token());
    return versionAt(store, file.url()).equals(file.replacedVersion())
        ? Outcome.INTERRUPTED
        : Outcome.PUBLISHED;
  }
}
