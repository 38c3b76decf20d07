package io.stowage.cli.night;

import io.stowage.catalog.job.JobReceipt;
import io.stowage.catalog.nightrecord.NightStep;
import io.stowage.catalog.nightrecord.StepId;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Finds the later nights that have read what a command has since written. */
final class LaterReaders {
  private final NavigableMap<Integer, String> nightsByRank = new TreeMap<>();

  /** {@code done} are the steps that the command has run. */
  void note(NightPlan plan, Set<StepId> done) {
    List<NightMember> ran =
        plan.decisions().running.keySet().stream().filter(it -> done.contains(it.id)).toList();
    Set<String> written = new HashSet<>();
    ran.forEach(step -> written.addAll(step.mayWrite()));
    boolean hasExported = ran.stream().anyMatch(step -> step.job().writesOutside());
    NightSeries series = plan.steps().series();
    for (long night : ran.isEmpty() ? List.<Long>of() : series.laterNights()) {
      if (!plan.decisions().backfilled.contains(series.nameOf(night))
          && series.stepsOf(night).stream()
              .filter(step -> !done.contains(new StepId(night, step.id())))
              .flatMap(step -> step.result().stream())
              .anyMatch(result -> hasRead(result, written, hasExported))) {
        nightsByRank.put(series.rankOf(night).orElseThrow(), series.nameOf(night));
      }
    }
  }

  private static boolean hasRead(NightStep.StepResult result, Set<String> names, boolean orFiles) {
    return (orFiles && !result.inputs().listing().isEmpty())
        || result.reads().keySet().stream()
            .anyMatch(name -> names.contains(JobReceipt.describedBy(name).orElse(name)));
  }

  Optional<String> advice() {
    return Optional.of(String.join(", ", nightsByRank.values()))
        .filter(names -> !names.isEmpty())
        .map("Later nights may have read the old rows. Run them again, in this order: "::concat);
  }
}
