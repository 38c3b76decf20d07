package io.stowage.catalog.table;

import io.stowage.model.table.WorkerId;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * Finds the kept files that need repair, and presents them to the {@link ReplicaSurvey} as small
 * tables. The history is too large to be in the heap, so it remembers only attempts that are not
 * settled. For one thread at a time.
 */
final class KeptFileSurvey {
  private static final int MOST_DUE_ATTEMPTS = 5_000;

  /** Unpacking an attempt takes as long as examining so many files. */
  private static final int FILES_PER_ATTEMPT = 20;

  private final SequencedSet<Long> queued = new LinkedHashSet<>();
  private final SequencedMap<Long, TableVersionSet> due = new LinkedHashMap<>();

  /** These need no repair now, but may once the topology has changed. */
  private final Set<Long> waiting = new TreeSet<>();

  /** Where the pass through all attempts goes on, if one is under way. */
  private OptionalLong passAt = OptionalLong.of(0);

  /** Likewise for the attempts that lack copies, which come first. */
  private OptionalLong lackingAt = OptionalLong.of(0);

  private long topologyVersion;

  /** The kept files that need a repair, under keys that no table has. */
  Map<String, TableVersionSet> find(
      SurveyedFiles files, ReplicaRepairFinder finder, TopologyChangeTracker changes) {
    KeptFileStore kept = files.kept;
    files.changedAttempts.ifPresentOrElse(
        attempts ->
            attempts.stream()
                .flatMap(
                    attempt -> Stream.concat(Stream.of(attempt), kept.vectorAttemptsOf(attempt)))
                .filter(
                    attempt ->
                        due.containsKey(attempt) || waiting.contains(attempt) || kept.has(attempt))
                .forEach(queued::addFirst),
        () -> {
          passAt = OptionalLong.of(0);
          lackingAt = OptionalLong.of(0);
          due.keySet().forEach(queued::addFirst);
        });
    if (topologyVersion != finder.topology().version()) {
      List<WorkerId> workers =
          changes.workersChangedSince(topologyVersion).stream()
              .mapToObj(WorkerNumbers::worker)
              .toList();
      topologyVersion = finder.topology().version();
      queued.addAll(due.keySet());
      if (!workers.isEmpty()) {
        kept.attemptsOf(workers, 0, Long.MAX_VALUE).forEach(queued::add);
      }
      queued.addAll(waiting);
    }
    if (due.size() >= MOST_DUE_ATTEMPTS) {
      // Files that cannot be repaired must not keep the others from being seen.
      for (int i = 0; i < MOST_DUE_ATTEMPTS / 50; i++) {
        queued.add(due.pollFirstEntry().getKey());
      }
    }
    for (long room = ReplicaSurvey.NEW_FILES_PER_CALL;
        room > 0 && due.size() < MOST_DUE_ATTEMPTS && hasNext(kept); ) {
      room -= FILES_PER_ATTEMPT + examine(queued.removeFirst(), files, finder);
    }
    Map<String, TableVersionSet> byKey = new TreeMap<>();
    due.forEach((attempt, table) -> byKey.put(keyOf(attempt), table));
    return byKey;
  }

  private boolean hasNext(KeptFileStore kept) {
    lackingAt = refill(lackingAt, kept::attemptsLackingCopies);
    passAt = refill(passAt, first -> kept.attempts(first, Long.MAX_VALUE));
    return !queued.isEmpty();
  }

  /** Fills an empty queue from a pass, and returns where that goes on. */
  private OptionalLong refill(OptionalLong at, LongFunction<Stream<Long>> attemptsFrom) {
    if (!queued.isEmpty() || at.isEmpty()) {
      return at;
    }
    attemptsFrom.apply(at.getAsLong()).limit(MOST_DUE_ATTEMPTS).forEach(queued::add);
    return queued.isEmpty() ? OptionalLong.empty() : OptionalLong.of(queued.getLast() + 1);
  }

  /** Returns how many files it has looked at. */
  private long examine(long attempt, SurveyedFiles files, ReplicaRepairFinder finder) {
    TableVersionSet table = files.keptOf(attempt);
    var findings =
        finder.examine(keyOf(attempt), table, ReplicaSurvey.allOf(table), RepairObstacles.NONE);
    waiting.remove(attempt);
    if (!findings.repairs().isEmpty()) {
      due.put(attempt, table);
    } else {
      due.remove(attempt);
      if (!findings.unsettled().isEmpty()) {
        waiting.add(attempt);
      }
    }
    return MetadataSize.sum(table.groups().values(), AttemptFileGroup::size);
  }

  private static String keyOf(long attempt) {
    return ".0~" + attempt;
  }
}
