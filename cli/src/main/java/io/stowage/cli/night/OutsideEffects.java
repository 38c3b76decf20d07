package io.stowage.cli.night;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.NightStep;
import io.stowage.cli.night.OutsideWrites.LateWrite;
import io.stowage.model.schema.WriteExtent;
import io.stowage.sql.statement.SqlStatement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a mend must know of external files and Iceberg tables. They have no versions to go back to,
 * so an export that came too late for a step is hidden from it or written anew, or else the step is
 * stale.
 */
final class OutsideEffects {
  private final NightSteps steps;
  private final MendDecisions decisions;
  private final StepFiles files;
  private final OutsideWrites recorded;

  OutsideEffects(NightSteps steps, MendDecisions decisions, RetryingJobSubmitter cluster) {
    this(
        steps,
        decisions,
        new StepFiles(steps, cluster),
        new OutsideWrites(steps, new IcebergNamesakes(cluster.icebergTables())));
  }

  private OutsideEffects(
      NightSteps steps, MendDecisions decisions, StepFiles files, OutsideWrites recorded) {
    this.steps = steps;
    this.decisions = decisions;
    this.files = files;
    this.recorded = recorded;
  }

  /** For another plan of the same night. It lists nothing again. */
  OutsideEffects under(MendDecisions others) {
    return new OutsideEffects(steps, others, files, recorded);
  }

  /** Reads the writes of as much of the series as has been read. */
  void catchUp() {
    recorded.catchUp();
  }

  boolean writes(NightMember step, String name) {
    return recorded.targetsOf(step).contains(name);
  }

  /**
   * For each export or Iceberg table that a step of another night uses, the running steps that do.
   */
  Collection<List<NightMember>> sharedWithOtherNights() {
    if (decisions.running.keySet().stream().allMatch(step -> step.own.isPresent())) {
      return List.of();
    }
    Map<String, List<NightMember>> users = new TreeMap<>();
    for (NightMember step : decisions.running.keySet()) {
      Set<Long> read = StepFiles.recordedFor(step).files().keySet();
      Stream<String> writtenForIt =
          step.own.stream()
              .flatMap(own -> own.node().needs().stream())
              .map(steps.members()::get)
              .flatMap(need -> recorded.targetsOf(need).stream());
      Streams.concat(
              recorded.targetsOf(step).stream(),
              files.of(step).stream().flatMap(recorded::namesOf),
              writtenForIt,
              recorded.namesAt(read).stream().map(Map.Entry::getValue))
          .forEach(name -> users.computeIfAbsent(name, _ -> new ArrayList<>()).add(step));
    }
    return users.values().stream()
        .filter(some -> some.stream().anyMatch(step -> step.own.isEmpty()))
        .toList();
  }

  /** Lists the inputs of all steps that are done, several at a time. */
  void listAhead(int concurrency) {
    files.listAhead(concurrency);
  }

  /** Why a step that is done must run again, if it must. */
  Optional<String> changeFor(NightMember step, boolean followsChanges) {
    if (files.inputsOf(step).isEmpty() && !step.job().writesOutside()) {
      return Optional.empty();
    }
    Optional<NightMember> writer =
        step.own.orElseThrow().node().needs().stream()
            .map(steps.members()::get)
            .filter(
                need ->
                    need.job().writesOutside()
                        && !files.inputsOf(step).isEmpty()
                        && (decisions.runs(need) || need.doneAt() > step.doneAt()))
            .findFirst();
    if (writer.isPresent()) {
      return Optional.of("it depends on " + writer.get().title());
    }
    for (String name : recorded.targetsOf(step)) {
      NameWrite last = recorded.writesOf(name).getLast();
      if (recorded.comesBefore(last, step)
          && (steps.member(last.step()).isPresent() || !steps.isOwn(last.step()))
          && (JobReceipt.isExport(name) || last.extent() == WriteExtent.OBJECT)) {
        return Optional.of("an earlier job has replaced its output");
      }
      if (followsChanges
          && OutsideWrites.replaces(step)
          && !step.ranAsIs(name)
          && recorded.hasLeftOutLaterNights(name, step)) {
        return Optional.of("it has replaced the output of a later night");
      }
    }
    if (!followsChanges || files.inputsOf(step).isEmpty()) {
      return Optional.empty();
    }
    if (!files.areComparable(step) && !decisions.done.contains(step.id)) {
      return Optional.of("it reads PostgreSQL, whose tables may have changed");
    }
    Set<Long> unseen = new HashSet<>();
    Set<Long> overwritten = new HashSet<>(step.hasLedger() ? files.goneFor(step) : Set.of());
    for (ExternalInput.ListedFile file : files.of(step)) {
      recorded
          .namesOf(file)
          .flatMap(name -> recorded.lateWriteFor(name, step).stream())
          .forEach(
              late ->
                  (late == LateWrite.CREATED && !step.ranAsIs(Staleness.FILES)
                          ? unseen
                          : overwritten)
                      .add(InputListing.placeOf(file.url())));
    }
    InputListing now = InputListing.of(files.of(step));
    overwritten.addAll(Sets.difference(recorded.ownPlaces(), now.files().keySet()));
    return now.without(Sets.union(unseen, overwritten))
        .changeSince(StepFiles.recordedFor(step).without(overwritten));
  }

  /** Whether it is a COPY with a ledger that could not load all its rows again. */
  boolean mustResume(NightMember step) {
    return step.own.isPresent()
        && step.isDone()
        && step.hasLedger()
        && !files.goneFor(step).isEmpty();
  }

  /** Adds to the decisions what a running step needs. */
  void require(NightMember step, boolean isForced) {
    if (!decisions.asIs.containsEntry(step, Staleness.FILES)) {
      if (step.isDone() || !recorded.isEmpty() || !steps.correctedBy(step).isEmpty()) {
        requireInputs(step);
      }
      if (!isForced) {
        requireComparableInputs(step);
      }
    }
    recorded.targetsOf(step).forEach(name -> requireTarget(step, name));
  }

  /**
   * A source has only its present rows. Those are not a night's own once a later one has run, or is
   * to run in the same backfill.
   */
  private void requireComparableInputs(NightMember step) {
    NightSeries series = steps.series();
    if (step.own.isEmpty()) {
      if (!files.areComparable(step)
          || (decisions.needsFormerInputs(step, series)
              && files.of(step).stream().anyMatch(it -> hasChanged(it, step)))) {
        lose(step, "what %s read may have changed since".formatted(series.titleOf(step)));
      }
    } else if ((step.isDone() || !steps.correctedBy(step).isEmpty())
        && !decisions.done.contains(step.id)
        && !files.areComparable(step)) {
      Stream.concat(
              series.laterNights().stream().map(series::nameOf).map("%s has run since"::formatted),
              decisions.backfilled.stream()
                  .filter(night -> night.compareTo(series.own().name()) > 0)
                  .map(_ -> "the backfill has later dates"))
          .findFirst()
          .ifPresent(later -> lose(step, "its source has only its present rows, and " + later));
    }
  }

  /** Whether somebody outside the series has changed a file since a step read it. */
  private boolean hasChanged(ExternalInput.ListedFile file, NightMember step) {
    return files.hasChanged(file, step)
        && recorded
            .namesOf(file)
            .noneMatch(name -> !JobReceipt.isExport(name) || recorded.isAsLeft(name));
  }

  private void lose(NightMember step, String detail) {
    decisions.obstacles.add(
        new MendDecisions.Obstacle(
            step, new Staleness(Staleness.Cause.GONE, Staleness.FILES, detail), Optional.of(step)));
  }

  private void requireInputs(NightMember step) {
    Set<Long> lost = new HashSet<>(files.goneFor(step));
    for (ExternalInput.ListedFile file : files.of(step)) {
      recorded
          .namesOf(file)
          .forEach(
              name ->
                  recorded
                      .lateWriteFor(name, step)
                      .ifPresent(
                          late -> {
                            boolean isSafe =
                                late == LateWrite.CREATED
                                    ? recorded.isAsLeft(name)
                                    : rewrite(name, step);
                            if (!isSafe) {
                              decisions.obstacles.add(
                                  new MendDecisions.Obstacle(
                                      step,
                                      new Staleness(Staleness.Cause.OUTSIDE, name),
                                      Optional.of(step)));
                            }
                          }));
    }
    recorded.namesAt(lost).stream()
        .filter(
            it ->
                rewrite(it.getValue(), step)
                    || recorded
                        .lateWriteFor(it.getValue(), step)
                        .equals(Optional.of(LateWrite.CREATED)))
        .forEach(it -> lost.remove(it.getKey()));
    if (!lost.isEmpty() && !decisions.resumed.contains(step)) {
      lose(
          step,
          "%d of the files that %s read"
              .formatted(lost.size(), step.own.isPresent() ? "it" : steps.series().titleOf(step)));
    }
  }

  private boolean rewrite(String name, NightMember step) {
    return recorded
        .replacerBefore(name, step)
        .filter(
            writer ->
                decisions.takeAlong(writer, step, step.title() + " needs what this job wrote"))
        .isPresent();
  }

  private void requireTarget(NightMember step, String name) {
    List<NameWrite> late = recorded.lateWrites(name, step);
    boolean isAsIs = decisions.asIs.containsEntry(step, name);
    if (late.isEmpty() || isAsIs) {
      return;
    }
    boolean replaces = OutsideWrites.replaces(step);
    boolean isSafe =
        replaces
            ? JobReceipt.isExport(name)
                ? recorded.isAsLeft(name) || recorded.presentStateOf(name).equals(JobReceipt.ABSENT)
                : recorded.lacksTablesOf(step)
            : late.stream()
                    .noneMatch(it -> it.step().equals(step.id) || steps.mayCorrect(step, it.step()))
                || rewrite(name, step);
    for (NameWrite write : late) {
      if (isSafe
          && !write.step().equals(step.id)
          && !steps.isWithdrawn(write.step())
          && (replaces || write.extent() == WriteExtent.OBJECT)) {
        steps.series().readMembers(write.step().night());
        isSafe =
            steps
                .member(write.step())
                .filter(later -> decisions.takeAlong(later, step, "it follows " + step.title()))
                .isPresent();
      }
    }
    if (!isSafe) {
      boolean mayInsist =
          (replaces && JobReceipt.isExport(name))
              || step.job().statements().stream()
                  .map(StatementEffect::of)
                  .anyMatch(StatementEffect.MAY_CREATE::equals);
      decisions.obstacles.add(
          new MendDecisions.Obstacle(
              step,
              new Staleness(Staleness.Cause.OUTSIDE, name),
              Optional.of(step).filter(_ -> mayInsist)));
    }
  }

  /** The job as it is sent. It replaces what it, or a later job, has left outside the cluster. */
  ScriptJob sendingOf(NightMember step) {
    return OutsideWrites.replaces(step)
            && recorded.targetsOf(step).stream()
                .anyMatch(name -> !recorded.lateWrites(name, step).isEmpty())
        ? step.job().replacing(SqlStatement.CopyToLocation.class::isInstance)
        : step.job();
  }

  /** The states of its target that a COPY may replace. One that has never run does what it says. */
  List<String> discardableBy(NightMember step) {
    return recorded.targetsOf(step).stream()
        .filter(
            name ->
                JobReceipt.isExport(name)
                    && !recorded.lateWrites(name, step).isEmpty()
                    && !decisions.asIs.containsEntry(step, name))
        .filter(
            name ->
                decisions.running.keySet().stream()
                    .noneMatch(
                        other ->
                            other.order < step.order
                                && other.job().writesOutside()
                                && recorded.targetsOf(other).contains(name)))
        .findFirst()
        .map(name -> List.of(recorded.writesOf(name).getLast().after()))
        .orElse(List.of(ReceiptRequest.ANY_STATE));
  }

  /** Lists a step's inputs just before it is sent. Any thread may call this. */
  NightStep.StepInputs inputsNow(NightMember step) {
    List<String> asIs = decisions.asIs.get(step).stream().sorted().toList();
    Map<Boolean, List<ExternalInput.ListedFile>> byHiding =
        files.listAgain(step).stream()
            .collect(
                Collectors.partitioningBy(
                    file -> !asIs.contains(Staleness.FILES) && isTooLate(file, step)));
    InputListing listing = InputListing.of(byHiding.getOrDefault(false, List.of()));
    if (decisions.resumed.contains(step)) {
      // Their rows stay in the table, so no later run may take them for ones that it can load
      // again.
      StepFiles.recordedFor(step).files().forEach(listing.files()::putIfAbsent);
    }
    return new NightStep.StepInputs(
        listing.toBytes(steps.fileViewsOf(step)),
        byHiding.getOrDefault(true, List.of()).stream().map(ExternalInput.ListedFile::url).toList(),
        asIs,
        Optional.empty());
  }

  /**
   * A replayed step also passes over what others have put into its folders since, unless it has a
   * ledger.
   */
  private boolean isTooLate(ExternalInput.ListedFile file, NightMember step) {
    List<String> names = recorded.namesOf(file).toList();
    return names.isEmpty()
        ? decisions.needsFormerInputs(step, steps.series())
            && !step.hasLedger()
            && !StepFiles.recordedFor(step).files().containsKey(InputListing.placeOf(file.url()))
        : names.stream()
            .anyMatch(
                name -> recorded.lateWriteFor(name, step).equals(Optional.of(LateWrite.CREATED)));
  }
}
