package io.stowage.bench.faults.check;

import io.stowage.bench.faults.history.FaultTestHistory;
import io.stowage.bench.faults.history.HistoryEvent;
import io.stowage.bench.faults.history.SubmittedJobHistory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Summarizes a history in a few lines: its jobs, their outcomes and its faults. */
public final class HistorySummary {
  private HistorySummary() {}

  public static List<String> of(FaultTestHistory history) {
    List<String> lines = new ArrayList<>();
    history.all(HistoryEvent.Start.class).forEach(start -> lines.add(start.description()));
    Collection<SubmittedJobHistory> jobs = history.jobs();
    lines.add(
        "%d jobs under keys: %s"
            .formatted(jobs.size(), count(jobs, job -> job.effect().getClass().getSimpleName())));
    lines.add("Their outcomes, by SQLSTATE: " + count(jobs, job -> job.reply().sqlState()));
    lines.add(
        "Every sending: "
            + count(history.all(HistoryEvent.Write.class), it -> it.reply().sqlState()));
    lines.add(
        "Every read: " + count(history.all(HistoryEvent.Read.class), it -> it.reply().sqlState()));
    List<HistoryEvent.JobRow> rows = history.all(HistoryEvent.JobRow.class);
    lines.add(
        "%d re-plans, %d retries; the longest planning took %d ms"
            .formatted(
                rows.stream().mapToLong(HistoryEvent.JobRow::replans).sum(),
                rows.stream().mapToLong(HistoryEvent.JobRow::retries).sum(),
                rows.stream().mapToLong(HistoryEvent.JobRow::planningMs).max().orElse(0)));
    List<HistoryEvent.TallyPlan> plans = history.all(HistoryEvent.TallyPlan.class);
    lines.add(
        "%d tallies were planned on a second layout, %d of them on one that lagged"
            .formatted(
                plans.stream().filter(HistoryEvent.TallyPlan::readsSecondLayout).count(),
                plans.stream().filter(HistoryEvent.TallyPlan::layoutLags).count()));
    for (HistoryEvent.Compactions compactions : history.all(HistoryEvent.Compactions.class)) {
      lines.add(
          "%d compactions by clients merged files, and %d by the system"
              .formatted(compactions.byClients(), compactions.bySystem()));
    }
    List<HistoryEvent.Fault> faults = history.all(HistoryEvent.Fault.class);
    lines.add("%d faults: %s".formatted(faults.size(), count(faults, HistoryEvent.Fault::kind)));
    return lines;
  }

  private static <T> Map<String, Long> count(Collection<T> items, Function<T, String> heading) {
    return items.stream()
        .collect(Collectors.groupingBy(heading, TreeMap::new, Collectors.counting()));
  }
}
