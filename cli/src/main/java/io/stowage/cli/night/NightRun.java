package io.stowage.cli.night;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.Night;
import io.stowage.catalog.nightrecord.NightCall;
import io.stowage.catalog.nightrecord.NightReply;
import io.stowage.catalog.nightrecord.NightStep;
import io.stowage.catalog.nightrecord.StepId;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * One command's work on one night. It plans, sends the plan, and plans again, until the record
 * shows that nothing is left which it could do.
 */
public final class NightRun {
  private static final int MOST_ROUNDS = 20;

  /** A step fails when one thing has overtaken it so often. */
  private static final int MOST_REPEATS = 4;

  /** Receives what the user is told. */
  public interface NightOutput {
    void say(String line);

    /** A line for a job that has ended. */
    void ended(String line, int count, int total);
  }

  private final String name;
  private final NightFiles given;
  private final List<ScriptJob> jobs;
  private final RerunRequest request;
  private final int concurrency;
  private final RetryingJobSubmitter cluster;
  private final NightOutput output;
  private final Predicate<String> hasRunWithoutRecord;
  private final List<Long> files;
  private final Multiset<MendDecisions.Position> refusals = ConcurrentHashMultiset.create();
  private final Map<StepId, JobGraphRunner.JobEndState> endings = new LinkedHashMap<>();
  private final Set<StepId> done = new HashSet<>();
  private final LaterReaders laterReaders = new LaterReaders();
  private final Multiset<List<?>> setbacks = HashMultiset.create();

  /** {@code hasRunWithoutRecord} says whether an earlier release has run a night of a name. */
  public NightRun(
      String name,
      NightFiles given,
      RerunRequest request,
      int concurrency,
      RetryingJobSubmitter cluster,
      Predicate<String> hasRunWithoutRecord,
      NightOutput output) {
    this.name = name;
    this.given = given;
    jobs = given.jobs();
    this.request = request;
    this.concurrency = concurrency;
    this.cluster = cluster;
    this.output = output;
    this.hasRunWithoutRecord = hasRunWithoutRecord;
    files =
        given.all().stream().flatMap(it -> it.paths().stream()).map(InputListing::hashOf).toList();
    cluster.askAlsoAs(SessionContext.rolesOf(jobs));
  }

  /** Says what a run would do, and changes nothing. */
  public void rehearse() {
    List<Night> series = findSeries();
    var terms = new Night.RunTerms(files, concurrency, "", OptionalLong.empty());
    Night old =
        ownIn(series)
            .orElse(new Night(NameWrite.END, UserIdentity.ADMIN, name, 0, "", terms, 0, 0, ""));
    NightPlan plan =
        plan(
            new Night(old.id(), old.user(), name, old.run() + 1, "", terms, 0, 0, ""),
            series,
            request);
    plan.steps().turnedFiles().forEach(output::say);
    plan.listing().notices().forEach(output::say);
    plan.members().forEach(step -> output.say(plan.describe(step)));
    output.say(
        "%d of %d jobs would run as %s"
            .formatted(plan.decisions().running.size(), plan.members().size(), name));
  }

  /** Returns how each job has ended. */
  public List<JobGraphRunner.JobEndState> run() {
    RerunRequest next = request;
    for (int round = 1; ; round++) {
      List<Night> series = findSeries();
      Night night = begin();
      try (var reporter = new RunReporter(cluster, night, output::say)) {
        boolean isSettled = false;
        try {
          isSettled = runRound(night, series, next, reporter, round);
        } catch (RuntimeException e) {
          reporter.report(NightStep.FAILED);
          throw e;
        }
        if (isSettled) {
          return end(reporter);
        }
      }
      // Inputs that never stop changing must not keep the night from ending.
      next =
          endings.containsValue(JobGraphRunner.JobEndState.OVERTAKEN)
              ? next
              : request.ignoringChanges();
    }
  }

  private boolean runRound(
      Night night, List<Night> series, RerunRequest wanted, RunReporter reporter, int round) {
    NightPlan plan = plan(night, series, wanted);
    if (round == 1) {
      plan.steps().turnedFiles().forEach(output::say);
      plan.listing().notices().forEach(output::say);
      output.say("Running %d jobs as %s".formatted(jobs.size(), name));
    }
    plan.members().stream()
        .filter(step -> step.isDone() && plan.decisions().runs(step))
        .forEach(step -> output.say(plan.describe(step)));
    reporter.list(plan);
    int total = plan.members().size();
    Set<StepId> told =
        new HashSet<>(
            Maps.filterValues(endings, it -> it != JobGraphRunner.JobEndState.OVERTAKEN).keySet());
    endings.values().removeIf(JobGraphRunner.JobEndState.OVERTAKEN::equals);
    JobGraphRunner.run(
        plan,
        new BatchSender(plan, cluster),
        concurrency,
        (step, result) -> {
          boolean isOvertaken = result.ending() == JobGraphRunner.JobEndState.OVERTAKEN;
          JobGraphRunner.Result last =
              isOvertaken
                      && (round == MOST_ROUNDS
                          || setbacks.add(List.of(step.id, result.detail()), 1) >= MOST_REPEATS - 1)
                  ? new JobGraphRunner.Result(JobGraphRunner.JobEndState.FAILED, result.detail())
                  : result;
          if (last.ending() == JobGraphRunner.JobEndState.DONE) {
            done.add(step.id);
          }
          JobGraphRunner.JobEndState ending =
              last.ending().isDone() && done.contains(step.id)
                  ? JobGraphRunner.JobEndState.DONE
                  : last.ending();
          boolean isOld =
              told.contains(step.id)
                  && endings.get(step.id) == ending
                  && last.ending() != JobGraphRunner.JobEndState.DONE;
          endings.put(step.id, ending);
          if (ending != JobGraphRunner.JobEndState.OVERTAKEN) {
            reporter.noteEnded(step, last);
            if (!isOld) {
              int count = Math.min(total, told.size() + (told.add(step.id) ? 1 : 0));
              output.ended(
                  "[%d/%d] %s %s: %s"
                      .formatted(count, total, ending.word(), plan.titleOf(step), last.detail()),
                  count,
                  total);
            }
          }
        });
    laterReaders.note(plan, done);
    if (endings.containsValue(JobGraphRunner.JobEndState.OVERTAKEN)) {
      reporter.report("");
      return false;
    }
    boolean mayHaveMissed =
        !plan.decisions().running.isEmpty()
            && (plan.steps().members().stream().anyMatch(NightMember::isDone)
                || plan.batches().stream().anyMatch(NightPlan.Batch::needsBranch));
    if (!mayHaveMissed
        || !endings.values().stream().allMatch(JobGraphRunner.JobEndState::isDone)
        || !reporter.report("")) {
      return true;
    }
    // Only the record tells all that a new statement has written, or that a correction has undone.
    MendDecisions left =
        plan(night, series, request.ignoringChanges().forcing(List.of())).decisions();
    if (round == MOST_ROUNDS && !left.running.isEmpty()) {
      throw new StowageException(
          SqlState.SERIALIZATION_FAILURE, "the night's tables keep changing; run it again");
    }
    return left.running.isEmpty() && left.heldBack.isEmpty();
  }

  private List<JobGraphRunner.JobEndState> end(RunReporter reporter) {
    boolean isDone = endings.values().stream().allMatch(JobGraphRunner.JobEndState::isDone);
    boolean isOnlyStale =
        !endings.containsValue(JobGraphRunner.JobEndState.FAILED)
            && !endings.containsValue(JobGraphRunner.JobEndState.UNKNOWN);
    if (!reporter.report(
            isDone
                ? NightStep.DONE
                : isOnlyStale ? JobGraphRunner.JobEndState.STALE.word() : NightStep.FAILED)
        && isDone) {
      throw new StowageException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the end of this run was not recorded: another run of the night has begun, or the cluster is out of reach");
    }
    laterReaders.advice().ifPresent(output::say);
    reporter
        .lateness()
        .ifPresent(
            late ->
                output.say(
                    "The night has missed its deadline by %,d s".formatted(late.toSeconds() + 1)));
    return List.copyOf(endings.values());
  }

  private NightPlan plan(Night night, List<Night> series, RerunRequest wanted) {
    var record = new NightSeries(cluster, night, series);
    ClusterNames names = cluster.clusterNames();
    var steps = new NightSteps(record, given, names, cluster.icebergTables(), wanted.order());
    if (given.absent() == AbsentJobs.UNDO) {
      NightFiles corrected = new AbsentWork(steps).withCorrectionsOfRemovedWork(given);
      steps = new NightSteps(record, corrected, names, cluster.icebergTables(), wanted.order());
    }
    return NightPlan.of(steps, wanted, done, refusals, cluster, concurrency);
  }

  private List<Night> findSeries() {
    List<Night> series =
        ((NightReply.Nights) cluster.call(new NightCall.FindSeries(name, files))).nights();
    if (ownIn(series).filter(Night::isExpired).isPresent()) {
      throw new StowageException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the record of the night %s has expired, so nothing tells what it has done; to run all its jobs anew, give it another name"
              .formatted(name));
    }
    if (ownIn(series).isEmpty() && hasRunWithoutRecord.test(name)) {
      throw new StowageException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "an earlier release has run the night %s, and kept no record of it; run what is left of it under another name"
              .formatted(name));
    }
    if (ownIn(series).isEmpty() && !request.forced().isEmpty()) {
      throw new StowageException(
          SqlState.UNDEFINED_OBJECT,
          "the cluster has no night %s of yours, so --rerun would run all its jobs; check the name, or leave --rerun out"
              .formatted(name));
    }
    return series;
  }

  private Optional<Night> ownIn(List<Night> series) {
    return series.stream().filter(night -> night.name().equals(name)).findAny();
  }

  /** It waits while a job of an earlier run is publishing outside the cluster. */
  private Night begin() {
    var call =
        new NightCall.BeginRun(
            name,
            UUID.randomUUID().toString(),
            new Night.RunTerms(files, concurrency, "", OptionalLong.empty()));
    for (int tries = 0; ; tries++) {
      List<Night> begun = ((NightReply.Nights) cluster.call(call)).nights();
      if (!begun.isEmpty()) {
        return begun.getFirst();
      }
      if (tries == 1) {
        output.say("Waiting for an export of an earlier run");
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
    }
  }
}
