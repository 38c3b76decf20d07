package io.stowage.cli.night;

import com.google.common.collect.Sets;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.catalog.job.ReceiptRequest;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Follows the guarded objects from the states that the plan saw through the writes of this run. A
 * write by anybody else ends the chain. Any thread may use it.
 */
final class OwnStates {
  private final Map<String, String> starts = new HashMap<>();

  /** By name and state, the state that a job of this run has made of it. */
  private final Map<List<String>, String> successors = new HashMap<>();

  OwnStates(NightPlan plan) {
    plan.jobs().stream()
        .filter(NightPlan.PlannedNightJob::runs)
        .forEach(job -> starts.putAll(job.guard().planned()));
  }

  synchronized boolean follows(DiscardGuard job) {
    // Nothing tells the table of a DROP INDEX before its first run.
    return job.writes().isEmpty()
        ? !starts.isEmpty()
        : !Collections.disjoint(starts.keySet(), job.writes().keySet());
  }

  synchronized void add(DiscardGuard job, List<JobReceipt.Write> published) {
    for (JobReceipt.Write write : published) {
      if (job.writes().getOrDefault(write.name(), WriteEffect.NONE).resets()) {
        starts.replace(write.name(), write.after());
        successors.keySet().removeIf(link -> link.getFirst().equals(write.name()));
      } else if (!write.before().equals(write.after())) {
        successors.put(List.of(write.name(), write.before()), write.after());
      }
    }
  }

  /** As {@link ReceiptRequest#discardable} has them. */
  synchronized List<String> discardableBy(DiscardGuard job) {
    if (!job.isGuarded()) {
      return List.of(ReceiptRequest.ANY_STATE);
    }
    return Sets.union(job.planned().keySet(), job.writes().keySet()).stream()
        .map(
            name ->
                job.planned().containsKey(name) ? latest(name) : ReceiptRequest.anyStateOf(name))
        .toList();
  }

  private String latest(String name) {
    return Stream.iterate(
            starts.get(name), Objects::nonNull, state -> successors.get(List.of(name, state)))
        .limit(successors.size() + 1L)
        .reduce(JobReceipt.ABSENT, (_, later) -> later);
  }
}
