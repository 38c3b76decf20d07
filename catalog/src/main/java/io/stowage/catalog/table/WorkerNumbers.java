package io.stowage.catalog.table;

import com.google.common.hash.Hashing;
import io.stowage.model.table.WorkerId;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Numbers the workers that have held a file, for packed lists and bit sets. The numbers are this
 * process's own. They are never stored or sent, and no outcome may depend on their order.
 */
final class WorkerNumbers {
  private static final Map<WorkerId, Integer> NUMBERS = new ConcurrentHashMap<>();
  private static final List<WorkerId> WORKERS = new CopyOnWriteArrayList<>();

  private static final List<Long> HASHES = new CopyOnWriteArrayList<>();

  private WorkerNumbers() {}

  static int of(WorkerId worker) {
    Integer known = NUMBERS.get(worker);
    return known == null ? NUMBERS.computeIfAbsent(worker, WorkerNumbers::add) : known;
  }

  static BitSet of(Collection<WorkerId> workers) {
    BitSet numbers = new BitSet();
    workers.forEach(worker -> numbers.set(of(worker)));
    return numbers;
  }

  static WorkerId worker(int number) {
    return WORKERS.get(number);
  }

  /** A hash of the worker's name, which unlike its number is the same in every process. */
  static long hashOf(int number) {
    return HASHES.get(number);
  }

  private static synchronized int add(WorkerId worker) {
    HASHES.add(Hashing.farmHashFingerprint64().hashUnencodedChars(worker.name()).asLong());
    WORKERS.add(worker);
    return WORKERS.size() - 1;
  }
}
