package io.stowage.catalog.state;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The snapshots that this member is serving. They are no part of the replicated state. A reader
 * that dies closes none, so any may be forgotten when there are too many or memory is short. Its
 * reader then starts again.
 */
final class ListingSnapshotStore {
  private static final int MOST_SNAPSHOTS = 1024;

  private final Cache<Long, ListingSnapshot> open =
      CacheBuilder.newBuilder().maximumSize(MOST_SNAPSHOTS).softValues().build();

  /** The id is random, so that the next leader takes it for none of its own. */
  long add(ListingSnapshot snapshot) {
    long id = ThreadLocalRandom.current().nextLong();
    open.put(id, snapshot);
    return id;
  }

  ListingSnapshot get(long id) {
    ListingSnapshot snapshot = open.getIfPresent(id);
    if (snapshot == null) {
      throw new StowageException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the catalog changed its leader or ran short of memory while it was being listed; try again");
    }
    return snapshot;
  }

  boolean remove(long id) {
    return open.asMap().remove(id) != null;
  }
}
