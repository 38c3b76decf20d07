package io.stowage.bench.faults.check;

import io.stowage.bench.faults.history.Event;
import io.stowage.bench.faults.history.History;
import io.stowage.bench.faults.history.Submission;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Summarizes a history in a few lines: its jobs, their outcomes and its faults. */
public final class Summary {
  private Summary() {}

  public static List<String> of(History history) {
    List<String> lines = new ArrayList<>();
    history.all(Event.Start.class).forEach(start -> lines.add(start.description()));
    Collection<Submission> jobs = history.jobs();
    lines.add(
        "%d jobs under keys: %s"
            .formatted(jobs.size(), count(jobs, job -> job.effect().getClass().getSimpleName())));
    lines.add("Their outcomes, by SQLSTATE: " + count(jobs, job -> job.reply().sqlState()));
    lines.add(
        "Every sending: " + count(history.all(Event.Write.class), it -> it.reply().sqlState()));
    lines.add("Every read: " + count(history.all(Event.Read.class), it -> it.reply().sqlState()));
    List<Event.JobRow> rows = history.all(Event.JobRow.class);
    lines.add(
        "%d re-plans, %d retries; the longest planning took %d ms"
            .formatted(
                rows.stream().mapToLong(Event.JobRow::replans).sum(),
                rows.stream().mapToLong(Event.JobRow::retries).sum(),
                rows.stream().mapToLong(Event.JobRow::planningMs).max().orElse(0)));
    List<Event.Fault> faults = history.all(Event.Fault.class);
    lines.add("%d faults: %s".formatted(faults.size(), count(faults, Event.Fault::kind)));
    return lines;
  }

  private static <T> Map<String, Long> count(Collection<T> items, Function<T, String> heading) {
    return items.stream()
        .collect(Collectors.groupingBy(heading, TreeMap::new, Collectors.counting()));
  }
}
