package io.stowage.catalog.table;

import io.stowage.catalog.paging.PackedColumns;
import io.stowage.model.table.Digests;
import io.stowage.model.table.WorkerId;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One part of the {@link FileHolderLists} of a group, packed. It is immutable. */
final class FileHolderBlock {
  private static final int STARTS = 0;
  private static final int WORKERS = 1;

  /** So few are searched as quickly as a bit set, and take less room. */
  private static final int MOST_UNINDEXED_REPLICAS = 32;

  private final int files;
  private final int fewestHolders;
  private final long digest;
  private final PackedColumns lists;
  private final @Nullable BitSet anyHolders;

  private FileHolderBlock(long[] starts, long[] workers) {
    files = starts.length - 1;
    long fewest = Integer.MAX_VALUE;
    long hash = 0;
    for (int i = 0; i < files; i++) {
      hash = Digests.extend(hash, starts[i + 1]);
      if (starts[i + 1] > starts[i]) {
        fewest = Math.min(fewest, starts[i + 1] - starts[i]);
      }
    }
    fewestHolders = (int) fewest;
    lists = new PackedColumns(starts, workers);
    BitSet any = new BitSet();
    for (long worker : workers) {
      any.set((int) worker);
      hash = Digests.extend(hash, WorkerNumbers.hashOf((int) worker));
    }
    digest = hash;
    anyHolders = workers.length > MOST_UNINDEXED_REPLICAS ? (BitSet) any.clone() : null;
  }

  static FileHolderBlock of(List<List<WorkerId>> holders) {
    long[] starts = new long[holders.size() + 1];
    LongStream.Builder workers = LongStream.builder();
    for (int i = 0; i < holders.size(); i++) {
      starts[i + 1] = starts[i] + append(holders.get(i), workers);
    }
    return new FileHolderBlock(starts, workers.build().toArray());
  }

  /** The same lists, with new ones at some positions. */
  FileHolderBlock with(Map<Integer, List<WorkerId>> changes) {
    BitSet changed = new BitSet();
    changes.keySet().forEach(changed::set);
    int[] oldStarts = starts();
    int[] oldWorkers = workers();
    long[] starts = new long[files + 1];
    LongStream.Builder workers = LongStream.builder();
    for (int i = 0; i < files; i++) {
      if (changed.get(i)) {
        starts[i + 1] = starts[i] + append(Objects.requireNonNull(changes.get(i)), workers);
      } else {
        starts[i + 1] = starts[i] + oldStarts[i + 1] - oldStarts[i];
        for (int replica = oldStarts[i]; replica < oldStarts[i + 1]; replica++) {
          workers.add(oldWorkers[replica]);
        }
      }
    }
    return new FileHolderBlock(starts, workers.build().toArray());
  }

  private static int append(List<WorkerId> holders, LongStream.Builder workers) {
    for (WorkerId holder : holders) {
      workers.add(WorkerNumbers.of(holder));
    }
    return holders.size();
  }

  List<WorkerId> get(int index) {
    Objects.checkIndex(index, files);
    int[] ends = lists.ints(STARTS, index, index + 2);
    int[] numbers = lists.ints(WORKERS, ends[0], ends[1]);
    WorkerId[] holders = new WorkerId[numbers.length];
    for (int i = 0; i < numbers.length; i++) {
      holders[i] = WorkerNumbers.worker(numbers[i]);
    }
    return List.of(holders);
  }

  long digest() {
    return digest;
  }

  int fewestHolders() {
    return fewestHolders;
  }

  /** Whether any of these {@link WorkerNumbers} holds a file. It never reads the disk. */
  boolean hasAnyOf(BitSet wanted) {
    return anyHolders == null ? !positionsOf(wanted).isEmpty() : anyHolders.intersects(wanted);
  }

  /** The positions of the files that any of these {@link WorkerNumbers} holds. */
  BitSet positionsOf(BitSet wanted) {
    BitSet positions = new BitSet();
    if (anyHolders == null || anyHolders.intersects(wanted)) {
      int[] starts = starts();
      int[] workers = workers();
      for (int replica = 0, file = 0; replica < workers.length; replica++) {
        if (wanted.get(workers[replica])) {
          while (starts[file + 1] <= replica) {
            file++;
          }
          positions.set(file);
        }
      }
    }
    return positions;
  }

  /** The positions of the files that have any holder. */
  BitSet held() {
    BitSet held = new BitSet();
    long replicas = lists.get(STARTS, files);
    long start = 0;
    for (int i = 0; start < replicas; i++) {
      long end = lists.get(STARTS, i + 1);
      held.set(i, end > start);
      start = end;
    }
    return held;
  }

  /** The positions of the files whose holders were different in an earlier state. */
  BitSet changedSince(FileHolderBlock earlier) {
    int[] starts = starts();
    int[] workers = workers();
    int[] oldStarts = earlier.starts();
    int[] oldWorkers = earlier.workers();
    BitSet changed = new BitSet();
    for (int i = 0; i < files; i++) {
      if (!Arrays.equals(
          workers, starts[i], starts[i + 1], oldWorkers, oldStarts[i], oldStarts[i + 1])) {
        changed.set(i);
      }
    }
    return changed;
  }

  /**
   * Where the holders of each file begin among the {@link #workers}, and where the last ones end.
   */
  int[] starts() {
    return lists.ints(STARTS, 0, files + 1);
  }

  int[] workers() {
    return lists.ints(WORKERS, 0, (int) lists.get(STARTS, files));
  }
}
