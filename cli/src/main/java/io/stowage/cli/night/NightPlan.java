package io.stowage.cli.night;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.stowage.catalog.nightrecord.NightCall;
import io.stowage.catalog.nightrecord.NightStep;
import io.stowage.catalog.nightrecord.StepId;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What one run of a night is going to do.
 *
 * @param batches each after those that it waits for
 * @param correctedIndexes the steps whose tables may have an index from a statement that they
 *     correct
 */
record NightPlan(
    NightSteps steps,
    MendDecisions decisions,
    OutsideEffects outside,
    List<Batch> batches,
    Set<NightMember> correctedIndexes,
    Listing listing) {
  /** The time of a job that has never run. */
  private static final long USUAL_MILLIS = 1000;

  private static final JobGraphRunner.Result UNMEANT =
      new JobGraphRunner.Result(
          JobGraphRunner.JobEndState.SKIPPED, "nothing runs until the stale jobs are settled");

  /**
   * @param isRecorded false if the command may not be meant for this night, which then stays as it
   *     is
   * @param notices on the work of the steps that the command lacks
   */
  record Listing(boolean isRecorded, List<String> notices) {
    static final Listing NOTHING = new Listing(false, List.of());
  }

  /**
   * Steps that are published together, or one step.
   *
   * @param before what the branch does ahead of each step, as {@code last} is what it ends with
   * @param awaited the positions of the batches that must have ended before it starts
   * @param prerequisites those of them that must be done
   */
  record Batch(
      List<NightMember> members,
      ListMultimap<NightMember, NightCall> before,
      List<NightCall> last,
      Set<Integer> awaited,
      Set<Integer> prerequisites) {
    boolean needsBranch() {
      return members.size() > 1 || !before.isEmpty() || !last.isEmpty();
    }
  }

  /** {@code done} are the steps that this command has run already, and no longer forces. */
  static NightPlan of(
      NightSteps steps,
      RerunRequest request,
      Set<StepId> done,
      Multiset<MendDecisions.Position> refusals,
      RetryingJobSubmitter cluster,
      int concurrency) {
    Set<NightMember> forced = forcedAmong(steps.members(), request.forced());
    forced.removeIf(step -> done.contains(step.id));
    var absent = new AbsentWork(steps);
    var guard = new RepeatGuard(steps);
    Map<NightMember, String> doubts = absent.doubts();
    Map<NightMember, String> stale = absent.usersOfRemovedWork(request.followsChanges());
    for (NightMember step : request.followsChanges() ? steps.members() : List.<NightMember>of()) {
      guard.unknownInputsOf(step).ifPresent(reason -> stale.put(step, reason));
    }
    while (true) {
      var decisions = new MendDecisions(refusals, done, request.backfilled());
      var outside = new OutsideEffects(steps, decisions, cluster);
      (doubts.isEmpty() ? stale : doubts)
          .forEach((step, reason) -> decisions.heldBack.put(step, Optional.of(reason)));
      if (!doubts.isEmpty()) {
        steps.members().forEach(step -> decisions.heldBack.putIfAbsent(step, Optional.empty()));
        return of(steps, forced, decisions, outside, List.of(), Listing.NOTHING);
      }
      List<NameReplay> replays = decide(steps, request, forced, decisions, outside, concurrency);
      int known = stale.size();
      for (NightMember step : Iterables.filter(steps.members(), decisions::runs)) {
        guard.doubtOn(step).ifPresent(reason -> doubts.put(step, reason));
        guard.obstacleTo(step).ifPresent(reason -> stale.putIfAbsent(step, reason));
      }
      if (doubts.isEmpty() && stale.size() == known) {
        return of(steps, forced, decisions, outside, replays, new Listing(true, absent.notices()));
      }
    }
  }

  private static List<NameReplay> decide(
      NightSteps steps,
      RerunRequest request,
      Set<NightMember> forced,
      MendDecisions decisions,
      OutsideEffects outside,
      int concurrency) {
    if (steps.series().ownSteps().isEmpty() && steps.series().fromOwnOn().size() == 1) {
      steps
          .members()
          .forEach(
              step ->
                  decisions.running.put(
                      step, new MendDecisions.Demand("this is its first run", step)));
      return List.of();
    }
    if (request.followsChanges()) {
      outside.listAhead(concurrency);
    }
    return new MendPlanner(steps, request, forced, decisions, outside).plan();
  }

  private static NightPlan of(
      NightSteps steps,
      Set<NightMember> forced,
      MendDecisions decisions,
      OutsideEffects outside,
      List<NameReplay> replays,
      Listing listing) {
    for (NightMember step : Sets.filter(forced, it -> !decisions.runs(it))) {
      String reason =
          Stream.concat(Stream.of(step), steps.members().stream())
              .flatMap(it -> decisions.heldBack.getOrDefault(it, Optional.empty()).stream())
              .findFirst()
              .orElse("a job before it is in doubt");
      throw new StowageException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "%s cannot run again: %s"
              .formatted(step.title(), reason.replace("--rerun names it, but ", "")));
    }
    return new NightPlan(
        steps,
        decisions,
        outside,
        new StepBatcher(steps, decisions, replays, outside).batches(),
        replays.stream()
            .map(NameReplay::timeline)
            .flatMap(WantedTimeline::correctorsOfAttributes)
            .collect(Collectors.toSet()),
        listing);
  }

  private static Set<NightMember> forcedAmong(List<NightMember> members, List<String> names) {
    Set<NightMember> forced = new LinkedHashSet<>();
    for (String name : names) {
      List<NightMember> named =
          members.stream()
              .filter(
                  step ->
                      step.job().isAt(name)
                          || step.job().writes(name)
                          || step.mayWrite().contains(name))
              .toList();
      if (named.isEmpty()) {
        throw new StowageException(
            SqlState.UNDEFINED_OBJECT,
            "no job is called %s; give a table that one writes, a file, or FILE:LINE"
                .formatted(name));
      }
      forced.addAll(named);
    }
    return forced;
  }

  /** Empty if the step runs or is kept. */
  Optional<JobGraphRunner.Result> refusalOf(NightMember step) {
    return Optional.ofNullable(decisions.heldBack.get(step))
        .map(
            stale ->
                stale
                    .map(
                        reason ->
                            new JobGraphRunner.Result(JobGraphRunner.JobEndState.STALE, reason))
                    .or(
                        () ->
                            step.recorded
                                .map(NightStep::progress)
                                .filter(NightStep.StepProgress::inDoubt)
                                .map(
                                    it ->
                                        new JobGraphRunner.Result(
                                            JobGraphRunner.JobEndState.UNKNOWN,
                                            "the output of job %d may exist".formatted(it.job()))))
                    .orElse(listing.isRecorded ? JobGraphRunner.SKIPPED : UNMEANT));
  }

  String reasonOf(NightMember step) {
    return refusalOf(step)
        .map(JobGraphRunner.Result::detail)
        .or(
            () ->
                Optional.ofNullable(decisions.running.get(step)).map(MendDecisions.Demand::reason))
        .orElse(JobGraphRunner.KEPT.detail());
  }

  /** A line that says what becomes of a step, and why. */
  String describe(NightMember step) {
    String action =
        refusalOf(step)
            .map(it -> it.ending().word())
            .orElse(!decisions.runs(step) ? "keep" : step.isDone() ? "rerun" : "run");
    return "%s %s: %s".formatted(action, titleOf(step), reasonOf(step));
  }

  /** The job as it is sent, which may find what an earlier run has left. */
  ScriptJob sendingOf(NightMember step) {
    Set<String> asIs =
        decisions.asIs.get(step).stream()
            .filter(name -> !ObjectNames.isSchema(name))
            .map(ObjectNames::localName)
            .collect(Collectors.toSet());
    ScriptJob job =
        outside
            .sendingOf(step)
            .replacing(
                it -> it.changes().stream().map(ObjectNames::localName).anyMatch(asIs::contains));
    return step.isDone()
        ? job.overIndexes(false)
        : correctedIndexes.contains(step) ? job.overIndexes(true) : job;
  }

  String titleOf(NightMember step) {
    return steps.series().titleOf(step);
  }

  /** The night's own steps, and those of other nights that run with them. */
  List<NightMember> members() {
    return Stream.concat(
            steps.members().stream(),
            decisions.running.keySet().stream()
                .filter(it -> it.own.isEmpty())
                .sorted(Comparator.comparingLong(it -> it.order)))
        .toList();
  }

  /** For each batch, the time from its start to the end of the longest chain that waits for it. */
  long[] chainMillis() {
    long[] chains = new long[batches.size()];
    for (int batch = batches.size() - 1; batch >= 0; batch--) {
      chains[batch] +=
          batches.get(batch).members.stream()
              .filter(decisions::runs)
              .mapToLong(it -> it.plan.expectedMs() == 0 ? USUAL_MILLIS : it.plan.expectedMs())
              .sum();
      for (int awaited : batches.get(batch).awaited) {
        chains[awaited] = Math.max(chains[awaited], chains[batch]);
      }
    }
    return chains;
  }
}
