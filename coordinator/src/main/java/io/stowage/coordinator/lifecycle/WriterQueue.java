package io.stowage.coordinator.lifecycle;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.statement.WriterClaim;
import io.stowage.model.table.FileSelection;
import io.stowage.model.type.Value;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Lines up one coordinator's jobs that would make each other run again: those that depend on the
 * same subpartitions of one table. It only saves work. The catalog finds every conflict anyway,
 * also among the jobs of several coordinators.
 */
final class WriterQueue {
  /** A writer that is stuck, perhaps in a full pool, holds others up for no longer. */
  private static final Duration LONGEST_WAIT_FOR_ONE = Duration.ofMinutes(5);

  private final ListMultimap<String, Place> places = ArrayListMultimap.create();

  /** One job's place, which it keeps through all its attempts. */
  final class Place {
    private final WriterClaim claim;
    private final CompletableFuture<Boolean> left = new CompletableFuture<>();
    private List<Place> ahead;
    private volatile @Nullable FileSelection selection;

    private Place(WriterClaim claim) {
      this.claim = claim;
      ahead = List.copyOf(places.get(claim.target().name()));
    }

    /** Whether there are jobs to {@link #await}. One that is alone asks the catalog nothing. */
    boolean hasRivals(Catalog catalog) {
      if (!ahead.isEmpty() && claim.target().layout().subpartitioning().isPresent()) {
        Optional<List<Value>> values =
            catalog.call(new CatalogQuery.ListSubpartitions(claim.target().name()));
        ahead = ahead.stream().filter(other -> overlaps(other, values)).toList();
      }
      return !ahead.isEmpty();
    }

    private boolean overlaps(Place other, Optional<List<Value>> values) {
      if (other.claim.target().layoutVersion() != claim.target().layoutVersion()) {
        return true;
      }
      Optional<Set<Value>> own = subpartitionsAmong(values);
      Optional<Set<Value>> theirs = other.subpartitionsAmong(values);
      return own.isEmpty() || theirs.isEmpty() || !Collections.disjoint(own.get(), theirs.get());
    }

    private Optional<Set<Value>> subpartitionsAmong(Optional<List<Value>> values) {
      FileSelection known = selection;
      if (known == null) {
        known = claim.files().select(claim.target(), values);
        selection = known;
      }
      return known.subpartitions();
    }

    /** Returns whether all its rivals have ended in time. */
    boolean await() throws InterruptedException {
      try {
        for (Place rival : ahead) {
          rival.left.get(LONGEST_WAIT_FOR_ONE.toMillis(), TimeUnit.MILLISECONDS);
        }
        return true;
      } catch (ExecutionException | TimeoutException _) {
        return false;
      } finally {
        ahead = List.of();
      }
    }

    void leave() {
      synchronized (WriterQueue.this) {
        places.remove(claim.target().name(), this);
      }
      ahead = List.of();
      left.complete(true);
    }
  }

  synchronized Place join(WriterClaim claim) {
    var place = new Place(claim);
    places.put(claim.target().name(), place);
    return place;
  }
}
