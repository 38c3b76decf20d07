package io.stowage.coordinator.dispatch;

import static java.util.function.Predicate.not;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.stowage.model.table.WorkerId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The pairs of workers between which one attempt has failed to fetch rows, and what they say about
 * the workers themselves. A link has a direction: the reader calls the holder.
 *
 * <p>One failure blames neither end. If A cannot reach B, but C can, only that link is broken. If
 * several workers that were asked to fetch on A's behalf fail too, or many readers do, B is
 * unreachable. If A fails to reach many workers, A is a poor caller.
 */
final class BrokenLinks {
  /** Where one link in fifty is broken, three workers fail by chance once in 125,000 times. */
  private static final int FORWARDERS_TO_GIVE_UP = 3;

  /** A worker in a large cluster is a poor caller from so many links, or one in so many. */
  private static final int MANY_LINKS = 8;

  private static final int WORKERS_FOR_EACH_TOLERATED_LINK = 20;

  private final Supplier<List<WorkerId>> usable;
  private final SetMultimap<WorkerId, WorkerId> unreachedBy = LinkedHashMultimap.create();
  private final SetMultimap<WorkerId, WorkerId> failedForwarders = LinkedHashMultimap.create();

  BrokenLinks(Supplier<List<WorkerId>> usable) {
    this.usable = usable;
  }

  void add(WorkerId reader, WorkerId holder, boolean wasForwarding) {
    unreachedBy.put(reader, holder);
    if (wasForwarding && !isPoorCaller(reader)) {
      failedForwarders.put(holder, reader);
    }
  }

  /** For a worker that is silent or lost, since those failures then say nothing about links. */
  void forgetFailuresToReach(WorkerId holder) {
    unreachedBy.values().removeIf(holder::equals);
    failedForwarders.removeAll(holder);
  }

  boolean isEmpty() {
    return unreachedBy.isEmpty();
  }

  boolean isBroken(WorkerId reader, WorkerId holder) {
    return unreachedBy.containsEntry(reader, holder);
  }

  int countFrom(WorkerId reader) {
    return unreachedBy.get(reader).size();
  }

  boolean isUnreachable(WorkerId holder) {
    List<WorkerId> others = usable.get().stream().filter(not(holder::equals)).toList();
    List<WorkerId> failed = others.stream().filter(reader -> isBroken(reader, holder)).toList();
    return failedForwarders.get(holder).size() >= FORWARDERS_TO_GIVE_UP
        || (others.size() > 1 && failed.size() == others.size())
        || failed.stream().filter(reader -> countFrom(reader) < MANY_LINKS).count()
            >= 2 * manyAmong(others);
  }

  private static long manyAmong(List<WorkerId> workers) {
    return Math.max(MANY_LINKS, workers.size() / WORKERS_FOR_EACH_TOLERATED_LINK);
  }

  /** Links to workers that have been given up since do not count. */
  boolean isPoorCaller(WorkerId reader) {
    if (countFrom(reader) < 2) {
      return false;
    }
    List<WorkerId> others = usable.get().stream().filter(not(reader::equals)).toList();
    long broken = others.stream().filter(holder -> isBroken(reader, holder)).count();
    return broken > 1 && (2 * broken > others.size() || broken >= manyAmong(others));
  }

  List<WorkerId> poorCallers() {
    return unreachedBy.keySet().stream().filter(this::isPoorCaller).toList();
  }

  /** Some of the broken links that have this worker at either end, by their readers. */
  Map<WorkerId, List<WorkerId>> around(WorkerId worker) {
    return unreachedBy.entries().stream()
        .filter(
            link ->
                link.getValue().equals(worker)
                    || (link.getKey().equals(worker) && usable.get().contains(link.getValue())))
        .limit(MANY_LINKS)
        .collect(
            Collectors.groupingBy(
                Map.Entry::getKey,
                TreeMap::new,
                Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
  }
}
