package io.stowage.catalog.table;

import io.stowage.model.table.FileDigests;
import io.stowage.model.table.WorkerId;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Keeps the number, the size and the {@link FileDigests} of the live files on each worker. */
final class WorkerHoldingCounter {
  private static final class Holdings {
    long files;
    long bytes;
    FileDigests digests = new FileDigests();

    void count(int times, long attempt, long digest, long size) {
      files += times;
      bytes += times * size;
      digests.add(attempt, digest, times);
    }
  }

  /** By {@link WorkerNumbers}. */
  private @Nullable Holdings[] holdings = new Holdings[0];

  /** Takes the figures of a snapshot for the workers that it has. */
  void load(HistoryImage.WorkerHoldings stored) {
    stored
        .digests()
        .forEach(
            (worker, digests) -> {
              Holdings held = of(WorkerNumbers.of(worker));
              held.files = stored.files().getOrDefault(worker, 0L);
              held.bytes = stored.bytes().getOrDefault(worker, 0L);
              held.digests = FileDigests.fromList(digests);
            });
  }

  HistoryImage.WorkerHoldings image() {
    return new HistoryImage.WorkerHoldings(
        files(), bytes(), byWorker(held -> held.digests.toList()));
  }

  /** For each worker that holds any, in order. */
  Map<WorkerId, Long> files() {
    return byWorker(held -> held.files);
  }

  Map<WorkerId, Long> bytes() {
    return byWorker(held -> held.bytes);
  }

  boolean holdsAny(WorkerId worker) {
    return of(WorkerNumbers.of(worker)).files > 0;
  }

  List<Long> digestsOf(WorkerId worker) {
    return of(WorkerNumbers.of(worker)).digests.toList();
  }

  /** Follows a change of an attempt's files, which are empty while none is live. */
  void recount(Optional<AttemptFileGroup> before, Optional<AttemptFileGroup> after) {
    if (before.isPresent() && after.isPresent()) {
      BitSet changed = after.get().holderLists().changedSince(before.get().holderLists());
      count(before.get(), changed, -1);
      count(after.get(), changed, 1);
    } else {
      before.ifPresent(group -> count(group, allOf(group), -1));
      after.ifPresent(group -> count(group, allOf(group), 1));
    }
  }

  /** Likewise, for one file. */
  void recount(AttemptFileGroup group, int index, List<WorkerId> before, List<WorkerId> after) {
    long size = group.get(index, AttemptFileGroup.Attribute.SIZE);
    long digest = FileDigests.digestOf(group.id(index));
    before.forEach(holder -> of(WorkerNumbers.of(holder)).count(-1, group.attempt, digest, size));
    after.forEach(holder -> of(WorkerNumbers.of(holder)).count(1, group.attempt, digest, size));
  }

  private static BitSet allOf(AttemptFileGroup group) {
    BitSet all = new BitSet();
    all.set(0, group.size());
    return all;
  }

  private void count(AttemptFileGroup group, BitSet positions, int times) {
    group
        .holderLists()
        .forEachOf(
            positions,
            (index, workers, from, to) -> {
              long size = group.get(index, AttemptFileGroup.Attribute.SIZE);
              long digest = FileDigests.digestOf(group.id(index));
              for (int replica = from; replica < to; replica++) {
                of(workers[replica]).count(times, group.attempt, digest, size);
              }
            });
  }

  private Holdings of(int worker) {
    if (worker >= holdings.length) {
      holdings = Arrays.copyOf(holdings, 2 * worker + 1);
    }
    Holdings held = holdings[worker];
    if (held == null) {
      held = new Holdings();
      holdings[worker] = held;
    }
    return held;
  }

  private <T> Map<WorkerId, T> byWorker(Function<Holdings, T> figure) {
    Map<WorkerId, T> figures = new TreeMap<>();
    for (int worker = 0; worker < holdings.length; worker++) {
      Holdings held = holdings[worker];
      if (held != null && held.files > 0) {
        figures.put(WorkerNumbers.worker(worker), figure.apply(held));
      }
    }
    return figures;
  }
}
