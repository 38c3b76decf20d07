package io.stowage.coordinator.repair;

import com.google.common.collect.AbstractIterator;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.reply.EvictableVersion;
import io.stowage.catalog.reply.HistoryStatus;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.table.WorkerId;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The evictable versions, as they are needed. The next is always the oldest of the owner who has
 * the most left, so that nobody's history goes for another's that is larger.
 */
final class EvictionOrder extends AbstractIterator<EvictableVersion> {
  private static final class OwnerCursor {
    final long owner;
    final Queue<EvictableVersion> page = new ArrayDeque<>();
    Optional<EvictableVersion> last = Optional.empty();
    long left;

    OwnerCursor(long owner, long left) {
      this.owner = owner;
      this.left = left;
    }
  }

  private final Catalog catalog;
  private final List<WorkerId> workers;
  private final Queue<OwnerCursor> owners =
      new PriorityQueue<>(Comparator.comparingLong(cursor -> -cursor.left));

  /**
   * It compares owners by their files if some workers lack room, and otherwise by their records.
   */
  EvictionOrder(Catalog catalog, HistoryStatus status, Collection<WorkerId> workers) {
    this.catalog = catalog;
    this.workers = List.copyOf(workers);
    status
        .evictable()
        .forEach(
            share ->
                owners.add(
                    new OwnerCursor(
                        share.owner(),
                        workers.isEmpty() ? share.recordBytes() : share.heldBytes())));
  }

  @Override
  protected @Nullable EvictableVersion computeNext() {
    for (OwnerCursor most = owners.poll(); most != null && most.left > 0; most = owners.poll()) {
      if (most.page.isEmpty()) {
        most.page.addAll(
            catalog.call(new CatalogQuery.ListEvictableVersions(most.owner, most.last, workers)));
      }
      EvictableVersion next = most.page.poll();
      if (next != null) {
        most.last = Optional.of(next);
        most.left -= workers.isEmpty() ? next.recordBytes() : next.heldBytes();
        owners.add(most);
        return next;
      }
    }
    return endOfData();
  }
}
