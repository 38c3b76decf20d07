package io.stowage.coordinator.repair;

import io.stowage.model.table.WorkerId;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How much each worker may have been told to send, and to receive: about what it has carried in the
 * last two seconds. A window keeps growing until the link is full. It stays small on a slow link,
 * so that files are not promised to a busy holder while the other falls idle. For one thread.
 */
final class RepairWindows {
  private static final long SMALLEST_BYTES = 512 << 10;
  private static final double MEMORY_MILLIS = 2000;

  private final long largestBytes;
  private final Map<WorkerId, Double> carried = new HashMap<>();
  private final Set<RepairTransfer> uncounted = new LinkedHashSet<>();
  private @Nullable Duration updatedAt;

  RepairWindows(long largestBytes) {
    this.largestBytes = largestBytes;
  }

  long of(WorkerId worker) {
    return Math.min(largestBytes, SMALLEST_BYTES + carried.getOrDefault(worker, 0.0).longValue());
  }

  void watch(List<RepairTransfer> started) {
    uncounted.addAll(started);
  }

  void update(Duration now) {
    double kept =
        Math.exp(
            -(double) now.minus(Objects.requireNonNullElse(updatedAt, now)).toMillis()
                / MEMORY_MILLIS);
    updatedAt = now;
    carried.replaceAll((_, bytes) -> bytes * kept);
    for (RepairTransfer transfer : List.copyOf(uncounted)) {
      if (transfer.ended().isDone()
          && uncounted.remove(transfer)
          && transfer.made().findAny().isPresent()) {
        carried.merge(transfer.route().from(), (double) transfer.bytes(), Double::sum);
        carried.merge(transfer.route().to(), (double) transfer.bytes(), Double::sum);
      }
    }
  }
}
