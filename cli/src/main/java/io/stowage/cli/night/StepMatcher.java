package io.stowage.cli.night;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import io.stowage.catalog.nightrecord.NightStep;
import io.stowage.catalog.nightrecord.StepId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Finds the recorded step of each job, and tells what the command means by those that it lacks.
 *
 * <p>A step is what it says: its words, its settings and its role, in whichever file. A step that
 * the command lacks is <em>withdrawn</em>, so that a new one may undo it, only if the command names
 * its file by the same path and with the same parameters, or if the user says so. Any other is
 * merely left out. Nothing guesses that a file has moved.
 */
final class StepMatcher {
  private static final int SCRIPTS_AT_ONCE = 8;

  private final NightSeries series;
  private final AbsentJobs absentJobs;
  private final Map<String, JobFile> files = new HashMap<>();
  private final Map<String, Long> parameters = new HashMap<>();
  private final List<ScriptJob> jobs;
  private final List<String> digests;
  private final List<Optional<NightStep>> matches;
  private final Set<Long> matched = new HashSet<>();

  /** Of the steps that cluster version 8 has recorded, which have no source. */
  private final Map<String, Long> lastRunsWithoutSource;

  private final boolean mayHaveHadOtherParameters;

  StepMatcher(NightSeries series, NightFiles given, ClusterNames names) {
    this.series = series;
    absentJobs = given.absent();
    given.all().forEach(file -> file.paths().forEach(path -> files.put(path, file)));
    given.all().forEach(file -> parameters.putAll(digestsOf(file.parameters())));
    jobs = given.jobs();
    digests = jobs.stream().map(job -> job.words() + names.contextOf(job).digest()).toList();
    matches = new ArrayList<>(Collections.nCopies(jobs.size(), Optional.empty()));
    List<NightStep> withoutSource =
        series.ownSteps().stream().filter(it -> it.plan().source().isEmpty()).toList();
    lastRunsWithoutSource = lastRunsOf(withoutSource);

    ListMultimap<String, NightStep> byDigest = candidates(names);
    take(byDigest, (job, step) -> isIn(job, step) && !hasKnownOtherParameters(step));
    take(byDigest, (_, step) -> !hasKnownOtherParameters(step));
    take(byDigest, (_, _) -> true);
    mayHaveHadOtherParameters =
        withoutSource.stream()
            .filter(
                it -> it.result().isPresent() && !matched.contains(it.id()) && !wasWithdrawn(it))
            .anyMatch(it -> fileOf(it).filter(file -> !file.parameters().isEmpty()).isPresent());
  }

  /** For each file, the last run that had it. */
  static Map<String, Long> lastRunsOf(Collection<NightStep> steps) {
    return steps.stream()
        .collect(Collectors.toMap(it -> it.plan().file(), it -> it.plan().lastRun(), Math::max));
  }

  private static Map<String, Long> digestsOf(Map<String, String> values) {
    return new TreeMap<>(Maps.transformValues(values, InputListing::hashOf));
  }

  /** Of equal steps, those that are done are kept first. */
  private ListMultimap<String, NightStep> candidates(ClusterNames names) {
    long lastCorrection =
        series.ownSteps().stream()
            .filter(it -> it.result().isPresent())
            .mapToLong(it -> it.plan().firstRun())
            .max()
            .orElse(0);
    ListMultimap<String, NightStep> byDigest = ArrayListMultimap.create();
    series.ownSteps().stream()
        .filter(step -> mayComeBack(step, lastCorrection))
        .sorted(
            Comparator.comparing((NightStep it) -> it.result().isEmpty())
                .thenComparingLong(it -> -it.plan().lastRun())
                .thenComparingInt(it -> it.plan().position()))
        .toList()
        .stream()
        .gather(
            Gatherers.mapConcurrent(
                SCRIPTS_AT_ONCE, step -> Map.entry(digestOf(step, names), step)))
        .forEach(it -> byDigest.put(it.getKey(), it.getValue()));
    return byDigest;
  }

  /** A statement that comes back is new, if another may have undone it meanwhile. */
  private boolean mayComeBack(NightStep step, long lastCorrection) {
    boolean isUncorrected = step.plan().lastRun() >= lastCorrection;
    if (step.result().isEmpty()) {
      return !wasWithdrawn(step) || step.progress().inDoubt();
    }
    return isUncorrected
        || (!wasWithdrawn(step) && (step.plan().source().isPresent() || !wasUndone(step)));
  }

  /** Cluster version 8 did not record which steps it took for those of a file that had moved. */
  private boolean wasUndone(NightStep step) {
    StepId id = idOf(step);
    return step.result().orElseThrow().writes().stream()
        .filter(NightSteps::isObject)
        .map(name -> series.timelineOf(name).writes())
        .anyMatch(all -> !all.isEmpty() && all.stream().noneMatch(it -> it.step().equals(id)));
  }

  /** Nor did its digests have the role, which the step's script tells. */
  private String digestOf(NightStep step, ClusterNames names) {
    NightMember recorded = series.recordedMember(idOf(step), 0, step);
    return step.plan().digest()
        + (step.plan().source().isEmpty() && recorded.hasJob()
            ? names.contextOf(recorded.job()).digestOfRole()
            : "");
  }

  private StepId idOf(NightStep step) {
    return new StepId(series.own().id(), step.id());
  }

  private void take(
      ListMultimap<String, NightStep> byDigest, BiPredicate<ScriptJob, NightStep> fits) {
    for (int at = 0; at < jobs.size(); at++) {
      ScriptJob job = jobs.get(at);
      List<NightStep> equal = byDigest.get(digests.get(at));
      for (int next = 0; next < equal.size() && matches.get(at).isEmpty(); next++) {
        if (fits.test(job, equal.get(next))) {
          matched.add(equal.get(next).id());
          matches.set(at, Optional.of(equal.remove(next)));
        }
      }
    }
  }

  private boolean isIn(ScriptJob job, NightStep step) {
    return fileOf(step).filter(file -> file.path().equals(job.path())).isPresent();
  }

  /** The command's file that has the path of a step's. */
  Optional<JobFile> fileOf(NightStep step) {
    return Optional.ofNullable(files.get(step.plan().file()));
  }

  /** In the order given. */
  List<ScriptJob> jobs() {
    return jobs;
  }

  String digestOf(int job) {
    return digests.get(job);
  }

  Optional<NightStep> stepOf(int job) {
    return matches.get(job);
  }

  /** A step that is done keeps the parameters for which it ran, until the user corrects them. */
  Optional<NightStep.StepSource> sourceOf(int job) {
    Optional<NightStep> foreign =
        stepOf(job).filter(it -> it.result().isPresent() && hasOtherParameters(it));
    if (foreign.isEmpty()) {
      JobFile file = files.get(jobs.get(job).path());
      return Optional.ofNullable(file)
          .map(it -> new NightStep.StepSource(digestsOf(it.parameters()), false));
    }
    return foreign.get().plan().source().or(() -> Optional.of(NightStep.StepSource.UNKNOWN));
  }

  /** Whether the command may have given a parameter another value than the step had. */
  boolean hasOtherParameters(NightStep step) {
    return absentJobs != AbsentJobs.UNDO
        && (hasKnownOtherParameters(step)
            || (step.plan().source().isEmpty() && mayHaveHadOtherParameters));
  }

  private boolean hasKnownOtherParameters(NightStep step) {
    return !changedParametersOf(step).isEmpty()
        || step.plan().source().filter(NightStep.StepSource::isUnknown).isPresent();
  }

  /** The names of the parameters to which the command gives other values than the step had. */
  List<String> changedParametersOf(NightStep step) {
    return step.plan().source().stream()
        .flatMap(source -> source.parameters().entrySet().stream())
        .filter(it -> !parameters.getOrDefault(it.getKey(), it.getValue()).equals(it.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Of a step that no job of the command is. */
  boolean isWithdrawn(NightStep step) {
    return wasWithdrawn(step) || isWithdrawnByCommand(step);
  }

  boolean isWithdrawnByCommand(NightStep step) {
    return absentJobs == AbsentJobs.UNDO || (fileOf(step).isPresent() && !hasOtherParameters(step));
  }

  private boolean wasWithdrawn(NightStep step) {
    return step.progress().state().equals(NightStep.WITHDRAWN)
        || (step.plan().source().isEmpty()
            && step.plan().lastRun() < lastRunsWithoutSource.getOrDefault(step.plan().file(), 0L));
  }
}
