package io.stowage.cli.night;

import com.google.common.collect.Maps;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.catalog.job.UnseenSubpartitions;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides which jobs of a night run again. One that should and cannot is <em>stale</em>: it and the
 * jobs after it stay as they are, and the user is told why.
 */
final class RerunPlanner {
  private static final String NOT_DONE = "it has yet to run";

  private final RecordedNight night;
  private final ExternalChanges external;
  private final SubpartitionProbe probe;
  private final RerunRequest request;
  private final Set<Integer> forced = new TreeSet<>();

  /** For each job that is stale or must wait for such a job, the stale one. */
  private final Map<Integer, Integer> heldBack = new HashMap<>();

  private final Map<Integer, String> reasons = new HashMap<>();
  private final Map<Integer, String> stale = new HashMap<>();

  /** The stale readers of system tables whose output no other job reads. They hold nothing back. */
  private final Map<Integer, String> passedOver = new HashMap<>();

  /** Throws if a job that is forced cannot run, or a new one comes too late. */
  RerunPlanner(
      RecordedNight night, ExternalChanges external, SubpartitionProbe probe, RerunRequest request)
      throws SQLException {
    this.night = night;
    this.external = external;
    this.probe = probe;
    this.request = request;
    request.forced().forEach(name -> forced.addAll(jobsCalled(name)));
    if (night.isFirstRun()) {
      return;
    }
    Map<Integer, String> due = new LinkedHashMap<>();
    forced.forEach(job -> due.put(job, "--rerun names it"));
    var triggers = new RerunTriggers(night, external, probe, request.followsChanges());
    for (int job = 0; job < night.size(); job++) {
      Optional<String> reason = triggers.reasonFor(job);
      if (reason.isPresent()) {
        due.putIfAbsent(job, reason.get());
      }
    }
    IntStream.range(0, night.size())
        .filter(job -> !night.isDone(job))
        .forEach(job -> due.putIfAbsent(job, NOT_DONE));
    // No table may be emptied for a job that a stale one then keeps from running.
    do {
      reasons.clear();
      passedOver.clear();
      for (Map.Entry<Integer, String> each : due.entrySet()) {
        attempt(each.getKey(), each.getValue());
      }
      // They are tried last, so that an append to a log keeps nothing else from being mended.
      for (int job = 0; job < night.size() && request.followsChanges(); job++) {
        Optional<String> reason =
            new CatalogReaderRule(night, job, reasons::containsKey).reasonToRepeat();
        if (reason.isPresent() && !stale.containsKey(job)) {
          attempt(job, reason.get());
          if (stale.containsKey(job) && !isOutputRead(job)) {
            passedOver.put(job, stale.remove(job));
          }
        }
      }
    } while (holdBackMore());
  }

  /** Why a job runs again, if it does. */
  Optional<String> reasonToRepeat(int job) {
    return Optional.ofNullable(reasons.get(job))
        .filter(_ -> night.isDone(job) || forced.contains(job));
  }

  /** Why a job should run and cannot. */
  Optional<String> staleness(int job) {
    return Optional.ofNullable(stale.getOrDefault(job, passedOver.get(job)));
  }

  /** Whether the job is stale, but the jobs after it may run. */
  boolean isPassedOver(int job) {
    return passedOver.containsKey(job) && !reasons.containsKey(job);
  }

  private boolean isOutputRead(int job) {
    return IntStream.range(0, night.size())
        .filter(other -> other != job)
        .anyMatch(
            other ->
                !Collections.disjoint(
                        night.footprint(other).reads, night.footprint(job).writes.keySet())
                    || external.writersFor(other).anyMatch(writer -> writer == job));
  }

  /** The job as it is to be sent. */
  ScriptJob sendingOf(int job) {
    return night.job(job).replacing(trial().replacingStatements(job));
  }

  List<KeptColumns> keptColumnsOf(int job) {
    return trial().keptColumnsOf(job);
  }

  /** What the coordinator is to check when it plans the job. */
  UnseenSubpartitions unseenBy(int job) throws SQLException {
    return reasons.containsKey(job)
        ? SubpartitionProbe.subpartitionsOf(trial().writesToAvoid(job))
        : UnseenSubpartitions.NONE;
  }

  /** What the catalog is to check when the job commits. */
  DiscardGuard guardOf(int job) {
    Map<String, String> states =
        new TreeMap<>(Maps.toMap(trial().guardedBy(job), night.ledger()::stateOf));
    Map<String, WriteEffect> writes = new TreeMap<>(night.footprint(job).writes);
    trial()
        .viewsFreeToChange(job)
        .forEach(view -> writes.put(JobReceipt.COLUMNS + view, WriteEffect.NONE));
    boolean isGuarded = night.isDone(job) || !states.isEmpty();
    // A DROP INDEX removes no rows, and nothing tells its table unless it has found it before.
    if (StatementEffect.changesIndex(night.job(job).statements().getFirst())) {
      return new DiscardGuard(false, Map.of(), Map.of());
    }
    if (forced.contains(job) && states.containsValue(JobReceipt.UNKNOWN)) {
      return new DiscardGuard(false, Map.of(), writes);
    }
    return new DiscardGuard(isGuarded, states, writes);
  }

  private RerunTrial trial() {
    return new RerunTrial(night, external, probe, reasons.keySet(), forced, request, heldBack);
  }

  private void attempt(int job, String reason) throws SQLException {
    if (reasons.containsKey(job)
        || stale.containsKey(job)
        || (heldBack.containsKey(job) && !forced.contains(job))) {
      return;
    }
    if (reason.equals(NOT_DONE)) {
      requireResumable(job);
    }
    try {
      reasons.putAll(trial().startingWith(job, reason));
    } catch (RerunTrial.ObstacleException e) {
      if (forced.contains(job)) {
        throw new StowageException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "%s cannot run again: %s".formatted(night.job(job).title(), e.getMessage()),
            e);
      }
      stale.put(job, "%s, but %s".formatted(reason, e.getMessage()));
    }
  }

  private boolean holdBackMore() {
    stale.keySet().removeIf(job -> reasons.containsKey(job) && !heldBack.containsKey(job));
    int before = heldBack.size();
    for (int job = 0; job < night.size(); job++) {
      Optional<Integer> cause =
          stale.containsKey(job)
              ? Optional.of(job)
              : night.step(job).prerequisites().stream()
                  .flatMap(it -> Stream.ofNullable(heldBack.get(it)))
                  .min(Integer::compare);
      if (cause.isPresent()) {
        heldBack.putIfAbsent(job, cause.get());
      }
    }
    return heldBack.size() > before;
  }

  /**
   * A job that is new cannot take its place before one that stays done, unless it is the correction
   * of a done job. A key that a file gives may be that of another night, and so says nothing of
   * this one.
   */
  private void requireResumable(int job) throws SQLException {
    Predicate<Integer> counts = it -> night.job(it).isWrite() && night.job(it).key().isEmpty();
    if (!counts.test(job) || trial().replacesOrphan(job)) {
      return;
    }
    Stream<Integer> overwriters =
        night.footprint(job).reads.stream()
            .flatMap(
                name ->
                    night
                        .usersAfter(job, name)
                        .filter(
                            it -> !night.footprint(it).effectOn(name).given(true).keepsContents()));
    Stream<Integer> behindBarrier =
        night.job(job).statements().stream().allMatch(StatementEffect::isKnown)
            ? Stream.empty()
            : IntStream.range(job + 1, night.size()).boxed();
    Optional<Integer> later =
        Stream.of(
                trial().dependentsOf(job),
                overwriters,
                external.overwritersOf(job).stream(),
                behindBarrier)
            .flatMap(jobs -> jobs)
            .filter(it -> night.isDone(it) && !reasons.containsKey(it) && counts.test(it))
            .findFirst();
    if (later.isPresent()) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          ("%1$s must run before %2$s, which an earlier run of this night has done. To run it on the"
                  + " tables as they are now, move it behind that job; to run both, add --rerun %1$s")
              .formatted(night.job(job).origin(), night.job(later.get()).origin()));
    }
  }

  private List<Integer> jobsCalled(String name) {
    List<Integer> called = new ArrayList<>();
    for (int job = 0; job < night.size(); job++) {
      Set<String> written = night.footprint(job).writes.keySet();
      if ((night.job(job).isAt(name) || written.stream().anyMatch(object -> isCalled(object, name)))
          && (written.isEmpty() || !written.stream().allMatch(ObjectNames::isSchema))) {
        called.add(job);
      }
    }
    if (called.isEmpty()) {
      throw new StowageException(
          SqlState.UNDEFINED_OBJECT,
          "no job is called %s; give --rerun a table that a job writes, a file, or FILE:LINE"
              .formatted(name));
    }
    return called;
  }

  private static boolean isCalled(String object, String name) {
    if (JobReceipt.isExport(object)) {
      return false;
    }
    return name.equalsIgnoreCase(ObjectNames.localName(object))
        || object.equalsIgnoreCase(JobReceipt.OUTSIDE + name)
        || name.equalsIgnoreCase(
            ObjectNames.schemaOf(object) + "." + ObjectNames.localName(object));
  }
}
