package io.stowage.catalog.state;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/**
 * The snapshots that this member is serving. They are no part of the replicated state. A reader
 * that dies closes none, so any may be forgotten when there are too many or memory is short. Its
 * reader then starts again.
 */
final class ListingSnapshotStore {
  private static final int MOST_SNAPSHOTS = 1024;

  private final Cache<Long, ListingSnapshot> open =
      CacheBuilder.newBuilder().maximumSize(MOST_SNAPSHOTS).softValues().build();

  /** The ids of the snapshots that are taken when a job begins, by the job's token. */
  private final Cache<String, Long> awaited =
      CacheBuilder.newBuilder().maximumSize(MOST_SNAPSHOTS).build();

  long add(ListingSnapshot snapshot) {
    long id = newId();
    open.put(id, snapshot);
    return id;
  }

  long awaitBegin(String token) {
    long id = newId();
    awaited.put(token, id);
    return id;
  }

  /** The latest attempt counts, since a delayed Begin may come before the one that is awaited. */
  void noteBegun(String token, Supplier<ListingSnapshot> snapshot) {
    Long id = awaited.getIfPresent(token);
    if (id != null) {
      open.put(id, snapshot.get());
    }
  }

  /** It is random, so that the next leader takes it for none of its own. */
  private static long newId() {
    return ThreadLocalRandom.current().nextLong();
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
    awaited.asMap().values().remove(id);
    return open.asMap().remove(id) != null;
  }
}
