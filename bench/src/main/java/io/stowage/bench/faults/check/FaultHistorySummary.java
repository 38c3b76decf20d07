package io.stowage.bench.faults.check;

import io.stowage.bench.faults.history.FaultHistoryEvent;
import io.stowage.bench.faults.history.FaultTestHistory;
import io.stowage.bench.faults.history.SubmittedJobHistory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Summarizes a history in a few lines: its jobs, their outcomes and its faults. */
public final class FaultHistorySummary {
  private FaultHistorySummary() {}

  public static List<String> of(FaultTestHistory history) {
    List<String> lines = new ArrayList<>();
    history.all(FaultHistoryEvent.Start.class).forEach(start -> lines.add(start.description()));
    Collection<SubmittedJobHistory> jobs = history.jobs();
    lines.add(
        "%d jobs under keys: %s"
            .formatted(jobs.size(), count(jobs, job -> job.effect().getClass().getSimpleName())));
    lines.add("Their outcomes, by SQLSTATE: " + count(jobs, job -> job.reply().sqlState()));
    lines.add(
        "Every sending: "
            + count(history.all(FaultHistoryEvent.Write.class), it -> it.reply().sqlState()));
    lines.add(
        "Every read: "
            + count(history.all(FaultHistoryEvent.Read.class), it -> it.reply().sqlState()));
    List<FaultHistoryEvent.JobRow> rows = history.all(FaultHistoryEvent.JobRow.class);
    lines.add(
        "%d re-plans, %d retries; the longest planning took %d ms"
            .formatted(
                rows.stream().mapToLong(FaultHistoryEvent.JobRow::replans).sum(),
                rows.stream().mapToLong(FaultHistoryEvent.JobRow::retries).sum(),
                rows.stream().mapToLong(FaultHistoryEvent.JobRow::planningMs).max().orElse(0)));
    List<FaultHistoryEvent.TallyPlan> plans = history.all(FaultHistoryEvent.TallyPlan.class);
    lines.add(
        "%d tallies were planned on a second layout, %d of them on one that lagged"
            .formatted(
                plans.stream().filter(FaultHistoryEvent.TallyPlan::readsSecondLayout).count(),
                plans.stream().filter(FaultHistoryEvent.TallyPlan::layoutLags).count()));
    for (FaultHistoryEvent.Compactions compactions :
        history.all(FaultHistoryEvent.Compactions.class)) {
      lines.add(
          "%d compactions by clients merged files, and %d by the system"
              .formatted(compactions.byClients(), compactions.bySystem()));
    }
    List<FaultHistoryEvent.Fault> faults = history.all(FaultHistoryEvent.Fault.class);
    lines.add(
        "%d faults: %s".formatted(faults.size(), count(faults, FaultHistoryEvent.Fault::kind)));
    return lines;
  }

  private static <T> Map<String, Long> count(Collection<T> items, Function<T, String> heading) {
    return items.stream()
        .collect(Collectors.groupingBy(heading, TreeMap::new, Collectors.counting()));
  }
}
