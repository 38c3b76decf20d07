package io.stowage.cli.night;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.primitives.Booleans;
import io.stowage.catalog.nightrecord.NightStep;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the recorded step of each job. That has the same file and digest, and as many equal jobs
 * before it. A file that has moved is known by a statement or by its name.
 */
final class StepMatcher {
  private final ListMultimap<List<String>, NightStep> unmatched = ArrayListMultimap.create();
  private final Map<String, String> formerPaths = new HashMap<>();

  /** {@code digests} are those of each present file, by its real path. */
  StepMatcher(List<NightStep> recorded, SetMultimap<String, String> digests) {
    SetMultimap<String, String> leftOut = LinkedHashMultimap.create();
    Set<String> known = new HashSet<>();
    Map<String, Long> lastRuns = lastRunsOf(recorded);
    long lastCorrection =
        recorded.stream()
            .filter(it -> it.result().isPresent())
            .mapToLong(it -> it.plan().firstRun())
            .max()
            .orElse(0);
    // Of equal steps, those that are done are kept first.
    for (NightStep step :
        recorded.stream()
            .sorted(
                Comparator.comparing((NightStep it) -> it.result().isEmpty())
                    .thenComparingLong(it -> -it.plan().lastRun())
                    .thenComparingInt(it -> it.plan().position()))
            .toList()) {
      // A statement that comes back is new, if another may have undone it meanwhile.
      if (step.plan().lastRun()
          >= Math.min(lastCorrection, lastRuns.getOrDefault(step.plan().file(), 0L))) {
        unmatched.put(List.of(step.plan().file(), step.plan().digest()), step);
      }
      known.add(step.plan().file());
      if (!digests.containsKey(step.plan().file())) {
        leftOut.put(step.plan().file(), step.plan().digest());
      }
    }
    for (String file : Sets.difference(digests.keySet(), known)) {
      leftOut.keySet().stream()
          .filter(old -> hasMoved(old, file, leftOut.get(old), digests.get(file)))
          .max(
              Comparator.comparingInt(
                  old -> Sets.intersection(leftOut.get(old), digests.get(file)).size()))
          .ifPresent(
              old -> {
                formerPaths.put(file, old);
                leftOut.removeAll(old);
              });
    }
  }

  /** For each file, the last run that had it. */
  static Map<String, Long> lastRunsOf(Collection<NightStep> steps) {
    return steps.stream()
        .collect(Collectors.toMap(it -> it.plan().file(), it -> it.plan().lastRun(), Math::max));
  }

  /** It takes two signs, since two files of one night may well share a statement or a name. */
  private static boolean hasMoved(String from, String to, Set<String> then, Set<String> now) {
    int shared = Sets.intersection(then, now).size();
    return Booleans.countTrue(
            shared > 0,
            2 * shared > then.size(),
            !Files.exists(Path.of(from)),
            Objects.equals(Path.of(from).getFileName(), Path.of(to).getFileName()))
        >= 2;
  }

  /** The path under which the record knows a file. */
  String recordedPathOf(String file) {
    return formerPaths.getOrDefault(file, file);
  }

  Optional<NightStep> take(String file, String digest) {
    List<NightStep> equal = unmatched.get(List.of(recordedPathOf(file), digest));
    return equal.isEmpty() ? Optional.empty() : Optional.of(equal.removeFirst());
  }
}
