package io.stowage.cli.night;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.stowage.catalog.job.UnseenSubpartitions;
import io.stowage.cli.night.JobDependencyGraph.JobWithDependencies;
import io.stowage.cli.night.NightHistory.EarlierJob;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.lexer.IcebergTableReference;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * What one run of a night is going to do.
 *
 * @param jobs each after those that it waits for
 * @param turnedFiles a sentence for each two files that do not run in the order given
 * @param firstRun the first that has left its graph, or empty
 */
public record NightPlan(
    String name, List<PlannedNightJob> jobs, List<String> turnedFiles, String firstRun) {
  /** The time of a job that has never run. */
  private static final long USUAL_MILLIS = 1000;

  /** What becomes of a job. */
  public enum JobAction {
    RUN,
    RERUN,
    /** It is done. */
    KEEP,
    /** It should run, but that cannot be shown to be safe. */
    STALE
  }

  /**
   * One job of the plan.
   *
   * @param earlier what has been sent under its key before
   * @param millis how long it took the last time
   * @param sending the job as it is sent
   * @param context as in {@link SendingLabel}
   * @param withdrawnExports likewise
   * @param mustBeCurrent whether an earlier run has begun it, perhaps before an input was corrected
   * @param isPassedOver whether it is stale, but keeps no job and no later date from running
   * @param isRecorded whether this night has the receipt of its last success
   */
  public record PlannedNightJob(
      JobWithDependencies step,
      String key,
      JobAction action,
      String reason,
      Optional<EarlierJob> earlier,
      long millis,
      ScriptJob sending,
      String context,
      List<ExternalInput> watchedInputs,
      String withdrawnExports,
      DiscardGuard guard,
      UnseenSubpartitions unseen,
      List<KeptColumns> keptColumns,
      boolean mustBeCurrent,
      boolean isPassedOver,
      boolean isRecorded) {
    public boolean runs() {
      return action == JobAction.RUN || action == JobAction.RERUN;
    }
  }

  /** Plans a run. Only a night whose name {@code mayBeUsed} has a history to read. */
  public static NightPlan of(
      String name,
      boolean mayBeUsed,
      List<ScriptJob> given,
      RerunRequest request,
      Function<IcebergTableReference, IcebergIdentities.Identity> icebergTables,
      RetryingJobSubmitter cluster)
      throws SQLException {
    ClusterNames names = cluster.clusterNames();
    NightLedger ledger =
        mayBeUsed
            ? NightLedger.read(name, given, names.existing(), cluster.records())
            : new NightLedger(
                name, new NightHistory(name, given, List.of()), names.existing(), List.of());
    NightHistory history = ledger.history();
    var graph =
        JobDependencyGraph.of(
            EqualJobMatcher.match(given, ledger, names),
            names,
            icebergTables,
            request.order(),
            object -> ledger.existedBefore(object, _ -> true));
    var night = new RecordedNight(graph.steps(), ledger, names);
    if (mayBeUsed) {
      night.readOtherNights(cluster.records());
    }
    if (night.isFirstRun() && !request.forced().isEmpty()) {
      throw new StowageException(
          SqlState.UNDEFINED_OBJECT,
          "the job history has no night %s of yours, so --rerun would run all its jobs; check the name, or leave --rerun out"
              .formatted(name));
    }
    var external = new ExternalChanges(night, graph, cluster);
    var reruns = new RerunPlanner(night, external, new SubpartitionProbe(night, cluster), request);
    IntToLongFunction millis = durations(graph, cluster.records());
    List<PlannedNightJob> jobs = new ArrayList<>();
    for (int place : graph.inOrder()) {
      int job = jobs.size();
      JobWithDependencies step = night.step(job);
      Optional<String> again = reruns.reasonToRepeat(job);
      Optional<String> stale = reruns.staleness(job);
      Optional<EarlierJob> latest = history.latest(step.job());
      String key = history.keyOf(step.job(), again.isPresent());
      JobAction action =
          again
              .map(_ -> JobAction.RERUN)
              .or(() -> stale.map(_ -> JobAction.STALE))
              .or(() -> latest.filter(EarlierJob::isDone).map(_ -> JobAction.KEEP))
              .orElse(JobAction.RUN);
      String reason =
          again
              .or(() -> stale)
              .or(() -> latest.map(NightPlan::describe))
              .orElse("this is its first run");
      jobs.add(
          new PlannedNightJob(
              step,
              key,
              action,
              reason,
              latest.filter(it -> it.key().equals(key)),
              millis.applyAsLong(place),
              reruns.sendingOf(job),
              night.contextOf(job),
              external.watchedInputsOf(job),
              external.digestOfWithdrawnExports(job),
              reruns.guardOf(job),
              reruns.unseenBy(job),
              reruns.keptColumnsOf(job),
              request.followsChanges() && latest.filter(EarlierJob::isUnfinished).isPresent(),
              reruns.isPassedOver(job),
              night.receipt(job).isPresent()));
    }
    return new NightPlan(name, jobs, graph.turnedFiles(), history.firstRun());
  }

  public boolean hasReruns() {
    return jobs.stream().anyMatch(job -> job.action() == JobAction.RERUN);
  }

  /** Whether every job is done, and none has been overtaken by a job that it needs. */
  public boolean isSettled() {
    return !hasReruns() && jobs.stream().noneMatch(job -> job.action() == JobAction.STALE);
  }

  private static String describe(EarlierJob job) {
    return (job.isUnfinished() ? "job %d is %s, and is waited for" : "job %d ended as %s")
        .formatted(job.id(), job.state());
  }

  /** A job whose words have changed, as by a parameter, is known by the tables that it writes. */
  private static IntToLongFunction durations(JobDependencyGraph graph, NightRecords records) {
    Set<String> targets = new TreeSet<>();
    IntStream.range(0, graph.jobs().size())
        .forEach(job -> targets.addAll(graph.objects().changedBy(job)));
    ListMultimap<String, NightRecords.PastDuration> past;
    try {
      past = Multimaps.index(records.durationsOf(targets), NightRecords.PastDuration::target);
    } catch (SQLException _) {
      // The order of the jobs is not worth failing for.
      return _ -> USUAL_MILLIS;
    }
    return job ->
        graph.objects().changedBy(job).stream()
            .map(past::get)
            .filter(writers -> !writers.isEmpty())
            .map(
                writers ->
                    writers.stream()
                        .filter(it -> it.key().contains(graph.jobs().get(job).identity()))
                        .findFirst()
                        .orElse(writers.getFirst()))
            .mapToLong(writer -> Math.max(1, writer.millis()))
            .reduce(Long::sum)
            .orElse(USUAL_MILLIS);
  }

  /** For each job, the time from its start to the end of the longest chain that waits for it. */
  long[] chainMillis() {
    long[] chains = new long[jobs.size()];
    for (int job = jobs.size() - 1; job >= 0; job--) {
      chains[job] += jobs.get(job).runs() ? jobs.get(job).millis() : 0;
      for (int awaited : jobs.get(job).step().awaited()) {
        chains[awaited] = Math.max(chains[awaited], chains[job]);
      }
    }
    return chains;
  }
}
