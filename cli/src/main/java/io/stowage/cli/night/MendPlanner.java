package io.stowage.cli.night;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.NightStep;
import io.stowage.catalog.nightrecord.StepId;
import io.stowage.catalog.nightrecord.TouchedUnits;
import io.stowage.model.schema.ObjectNames;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Decides which steps a run sends.
 *
 * <p>A step that is done is kept if it would find what it has read. Any other runs on its names as
 * they are at its place in their timelines. If that cannot be arranged, the step on whose account
 * it runs is held back as stale, with all that depend on it, and the planner tries again without
 * them.
 */
final class MendPlanner {
  private final NightSteps steps;
  private final NightSeries series;
  private final RerunRequest request;
  private final MendDecisions decisions;
  private final OutsideEffects outside;
  private final Set<NightMember> forced;
  private final Map<String, WantedTimeline> timelines = new TreeMap<>();

  /** The running steps whose names the files do not tell. */
  private final Set<NightMember> borrowed = new HashSet<>();

  /** For each step that is stale, the first thing that was in its way. */
  private final Map<NightMember, MendDecisions.Obstacle> hindrances = new LinkedHashMap<>();

  MendPlanner(
      NightSteps steps,
      RerunRequest request,
      Set<NightMember> forced,
      MendDecisions decisions,
      OutsideEffects outside) {
    this.steps = steps;
    this.series = steps.series();
    this.request = request;
    this.forced = forced;
    this.decisions = decisions;
    this.outside = outside;
  }

  /** Fills the decisions, and returns how the names that running steps use are to be replayed. */
  List<NameReplay> plan() {
    var advice =
        new StaleAdvice(request, decisions, this::trial, Set.copyOf(decisions.heldBack.keySet()));
    decide();
    hindrances.forEach(
        (root, obstacle) ->
            decisions.heldBack.computeIfPresent(
                root, (_, reason) -> reason.map(it -> it + advice.on(root, obstacle))));
    return timelines.values().stream()
        .filter(it -> it.users.stream().anyMatch(decisions::runs))
        .map(this::replayOf)
        .toList();
  }

  /** What another command would decide. */
  private MendDecisions trial(RerunRequest other, Set<NightMember> heldBack) {
    var tried = new MendDecisions(decisions.refusals, decisions.done, other.backfilled());
    heldBack.forEach(step -> tried.heldBack.put(step, Optional.empty()));
    Set<NightMember> named = new HashSet<>(forced);
    steps.members().stream()
        .filter(step -> other.forced().contains(step.job().origin()))
        .forEach(named::add);
    new MendPlanner(steps, other, named, tried, outside.under(tried)).decide();
    return tried;
  }

  private void decide() {
    for (NightMember step : steps.members()) {
      if (step.recorded.filter(it -> it.progress().inDoubt()).isPresent()
          && !forced.contains(step)) {
        decisions.heldBack.put(step, Optional.empty());
      }
    }
    series.read(
        steps.members().stream()
            .flatMap(
                step ->
                    Stream.concat(
                        step.names().stream(),
                        step.result().stream().flatMap(it -> it.reads().keySet().stream())))
            .distinct()
            .toList());
    while (!tryToPlan()) {
      decisions.startOver();
    }
  }

  private boolean tryToPlan() {
    int edition = series.edition();
    outside.catchUp();
    arrangeTimelines();
    for (int size = -1; size != decisions.size(); ) {
      size = decisions.size();
      decisions.obstacles.clear();
      findChanges();
      if (rearranges()) {
        return false;
      }
      new Watermarks(steps, timelines, decisions).require(request.followsChanges());
      timelines.values().forEach(timeline -> replayOf(timeline).require());
      List.copyOf(decisions.running.keySet())
          .forEach(step -> outside.require(step, forced.contains(step)));
      if (noteReadersOfFormerViews()
          || borrowed.addAll(
              decisions.running.keySet().stream()
                  .filter(it -> it.own.isEmpty() || it.readsSystemTables())
                  .toList())
          || edition != series.edition()) {
        return false;
      }
    }
    var renamed = new RenamedTables(steps, timelines, decisions);
    renamed.requireCorrectionsUndone();
    renamed.requireNoNewMembers();
    if (request.followsChanges()) {
      renamed.requireInputsUnchanged();
      timelines.values().forEach(it -> new LateRows(it, decisions).requireNoneAfterRedefinition());
    }
    if (!decisions.obstacles.stream().filter(this::insist).toList().isEmpty()) {
      return false;
    }
    decisions.obstacles.forEach(this::holdBack);
    return decisions.obstacles.isEmpty();
  }

  /** Says whether it has decided something for which the timelines must be arranged anew. */
  private boolean rearranges() {
    boolean isSo = decisions.resumed.removeIf(decisions.asIs::containsKey);
    decisions.resumed.forEach(this::requireEarlierLoad);
    for (WantedTimeline timeline : timelines.values()) {
      isSo |= request.followsChanges() && new RestoredWrites(steps, decisions, timeline).require();
      isSo |=
          new LateRows(timeline, decisions)
              .require(request.followsChanges(), steps.series().laterNights().isEmpty());
    }
    return isSo
        || decisions.resumed.addAll(
            decisions.running.keySet().stream()
                .filter(step -> !decisions.asIs.containsKey(step) && outside.mustResume(step))
                .toList());
  }

  /**
   * A step that takes the table as it is would come after the rows that a resumed COPY relies on.
   */
  private void requireEarlierLoad(NightMember copy) {
    var why =
        new Staleness(
            Staleness.Cause.GONE, Staleness.FILES, "files that %s read".formatted(copy.title()));
    decisions.asIs.entries().stream()
        .filter(it -> it.getKey().order < copy.order && copy.mayWrite().contains(it.getValue()))
        .map(Map.Entry::getKey)
        .filter(decisions::runs)
        .forEach(
            step ->
                decisions.obstacles.add(new MendDecisions.Obstacle(step, why, Optional.of(copy))));
  }

  /** Says whether there are new ones. The record tells what a step that is done has read. */
  private boolean noteReadersOfFormerViews() {
    List<NightMember> readers =
        decisions.running.keySet().stream()
            .filter(step -> !step.isDone() && !step.mayReadAnything)
            .filter(
                step ->
                    step.plan.names().stream().anyMatch(it -> timelineOf(it).isFormerView(step)))
            .toList();
    readers.forEach(step -> step.mayReadAnything = true);
    return !readers.isEmpty();
  }

  private void arrangeTimelines() {
    for (NightMember step : steps.members()) {
      if (step.own.orElseThrow().node().prerequisites().stream()
          .map(steps.members()::get)
          .anyMatch(decisions.heldBack::containsKey)) {
        decisions.heldBack.putIfAbsent(step, Optional.empty());
      }
    }
    ListMultimap<String, NightMember> users = ArrayListMultimap.create();
    Stream.concat(steps.members().stream(), borrowed.stream())
        .distinct()
        .sorted(Comparator.comparingLong(it -> it.order))
        .forEach(step -> namesOf(step).forEach(name -> users.put(name, step)));
    series.read(users.keySet());
    timelines.clear();
    users
        .keySet()
        .forEach(
            name ->
                timelines.put(
                    name,
                    new WantedTimeline(
                        series.timelineOf(name), users.get(name), steps, decisions)));
  }

  /** System tables must not show what later steps have done. */
  private Set<String> namesOf(NightMember step) {
    Set<String> names = step.names();
    if (step.mayReadAnything || (step.readsSystemTables() && borrowed.contains(step))) {
      steps.members().stream()
          .filter(other -> step.mayReadAnything || other.order > step.order)
          .forEach(other -> names.addAll(other.mayWrite()));
    }
    return names;
  }

  private void findChanges() {
    long lastWriteAt = 0;
    for (NightMember step : steps.members()) {
      if (!decisions.runs(step) && !decisions.heldBack.containsKey(step)) {
        boolean seesNews = step.readsSystemTables() && lastWriteAt > step.doneAt();
        reasonToRun(step)
            .or(
                () ->
                    Optional.of("it reads system tables, which tell of the jobs before it")
                        .filter(_ -> seesNews))
            .ifPresent(
                reason -> decisions.running.put(step, new MendDecisions.Demand(reason, step)));
      }
      if (step.job().isWrite() && !step.job().writesOutside()) {
        lastWriteAt = Math.max(lastWriteAt, decisions.runs(step) ? Long.MAX_VALUE : step.doneAt());
      }
      if (!decisions.heldBack.containsKey(step) && (request.followsChanges() || !step.isDone())) {
        requireOwnRows(step);
      }
    }
  }

  private void requireOwnRows(NightMember step) {
    for (String name : step.plan.queried()) {
      WantedTimeline timeline = timelineOf(name);
      boolean feedsOthers =
          !timeline.isWrittenBy(step)
              || step.result()
                  .filter(it -> it.reads().containsKey(name) && it.writes().size() > 1)
                  .isPresent();
      if (feedsOthers
          && !decisions.asIs.containsEntry(step, name)
          && timeline.isOverwrittenFor(
              step, write -> request.followsChanges() || !write.step().equals(StepId.NOBODY))) {
        decisions.obstacles.add(
            new MendDecisions.Obstacle(
                step,
                new Staleness(Staleness.Cause.EDITED, name),
                Optional.of(step).filter(replayOf(timeline)::mayRunAsIs)));
      }
    }
  }

  private Optional<String> reasonToRun(NightMember step) {
    if (!step.isDone()) {
      return Optional.of(
          step.recorded
              .map(NightStep::progress)
              .filter(it -> it.job() != 0)
              .map(it -> "job %d did not succeed".formatted(it.job()))
              .orElse("this is its first run"));
    }
    if (forced.contains(step)) {
      return Optional.of("--rerun names it");
    }
    if (decisions.resumed.contains(step)) {
      return Optional.of("it loads the files that its ledger lacks");
    }
    if (decisions.asIs.containsKey(step)) {
      return Optional.of("somebody has changed " + Collections.min(decisions.asIs.get(step)));
    }
    NightStep.StepResult result = step.result().orElseThrow();
    return result.reads().entrySet().stream()
        .flatMap(read -> changeOf(read.getKey(), read.getValue(), step).stream())
        .findFirst()
        .or(
            () ->
                step.names().stream()
                    .filter(name -> hasAnotherPlace(timelineOf(name), step))
                    .findFirst()
                    .map("it must come earlier among the writes to %s"::formatted))
        .or(
            () ->
                step.recorded.orElseThrow().plan().names().stream()
                    .filter(
                        name ->
                            timelines.containsKey(name)
                                && !result.reads().containsKey(name)
                                && !step.ranAsIs(name)
                                && hasComeOrGone(
                                    timelineOf(name), step, !result.missing().contains(name)))
                    .findFirst()
                    .map("%s is not what it was"::formatted))
        .or(
            () ->
                result.writes().stream()
                    .filter(
                        name ->
                            request.followsChanges()
                                && step.refreshes(name)
                                && timelineOf(name).isFollowedByOthers(step)
                                && !readsPutBackRows(step))
                    .findFirst()
                    .map("somebody has changed %s"::formatted))
        .or(() -> newDependentOf(step).map(it -> "its CASCADE follows " + it.title()))
        .or(() -> outside.changeFor(step, request.followsChanges()));
  }

  /** Its REFRESH would then take a view back behind one that somebody has made since. */
  private boolean readsPutBackRows(NightMember step) {
    return step.names().stream()
        .filter(name -> !step.mayWrite().contains(name) && step.usesRowsOf(name))
        .map(this::timelineOf)
        .anyMatch(it -> !it.seriesUnitsFrom(it.pointOf(step)).isEmpty());
  }

  /** A new step by which a CASCADE may take more or less along than it has done. */
  private Optional<NightMember> newDependentOf(NightMember step) {
    if (step.job().statements().stream()
        .noneMatch(it -> StatementEffect.drops(it) && StatementEffect.hasWord(it, "cascade"))) {
      return Optional.empty();
    }
    Set<String> dropped = step.mayWrite();
    return decisions.running.keySet().stream()
        .filter(it -> !it.isDone() && it.order < step.order)
        .filter(it -> changesCascade(it, dropped))
        .findFirst();
  }

  private static boolean changesCascade(NightMember step, Set<String> dropped) {
    Set<String> written = step.mayWrite();
    boolean wasDropped = !Collections.disjoint(written, dropped);
    if (written.stream().anyMatch(step::definesView)) {
      return wasDropped == Collections.disjoint(Sets.difference(step.names(), written), dropped);
    }
    return !wasDropped
        && written.stream()
            .flatMap(name -> ObjectNames.requiredSchema(name).stream())
            .anyMatch(dropped::contains);
  }

  private static boolean hasAnotherPlace(WantedTimeline timeline, NightMember step) {
    return timeline.isWrittenBy(step) && timeline.hasMovedUp(timeline.pointOf(step));
  }

  /** Another object may then have a name that the step has looked up. */
  private boolean hasComeOrGone(WantedTimeline timeline, NightMember step, boolean existed) {
    int point = timeline.pointOf(step);
    if (timeline.isChanged(point)) {
      return !timeline.existsAt(point).equals(Optional.of(existed));
    }
    return timeline.stateAt(point).isEmpty() == existed
        && (request.followsChanges() || hasNewerOwnWrite(timeline, point, step));
  }

  private Optional<String> changeOf(String read, String then, NightMember step) {
    String name = JobReceipt.describedBy(read).orElse(read);
    WantedTimeline timeline = timelineOf(name);
    int point = timeline.pointOf(step);
    Optional<WantedTimeline.Slot> change = timeline.changeBefore(point);
    if (change.isPresent()) {
      return Optional.of(
          "it depends on " + change.get().step().map(NightMember::title).orElse(name));
    }
    boolean isSame = (then + "#").startsWith(timeline.stateAt(point) + "#");
    if (!isSame && !read.equals(name)) {
      isSame =
          then.contains("#")
              && series.timelineOf(read).state().endsWith(then.substring(then.indexOf('#')))
              && NameWrite.idIn(then) == NameWrite.idIn(series.timelineOf(read).state());
    }
    if (!isSame && hasNewerOwnWrite(timeline, point, step)) {
      return Optional.of("an earlier job has changed " + name);
    }
    int end = timeline.slots.size();
    if (step.ranAsIs(name) && end > 0) {
      isSame = timeline.othersWritesSince(step.doneAt(), 0, end).findAny().isEmpty();
    } else if (isSame
        && read.equals(name)
        && !timeline.isWrittenBy(step)
        && timeline.othersWritesSince(step.doneAt(), point, end).findAny().isPresent()) {
      Set<Long> hidden = timeline.seriesUnitsFrom(point);
      isSame =
          timeline
              .othersWritesSince(step.doneAt(), point, end)
              .flatMap(write -> write.units().all().stream())
              .allMatch(unit -> TouchedUnits.overlap(hidden, Set.of(unit)));
    }
    return isSame || !request.followsChanges()
        ? Optional.empty()
        : Optional.of("somebody has changed " + name);
  }

  private boolean hasNewerOwnWrite(WantedTimeline timeline, int point, NightMember step) {
    return timeline.slots.subList(0, point).stream()
        .flatMap(slot -> slot.write().stream())
        .anyMatch(write -> steps.isOwn(write.step()) && write.author().doneAt() > step.doneAt());
  }

  /**
   * Lets the step run on the name as it is, if the user has named its line, or if it only replaces
   * what a query has stored. Says whether that is new.
   */
  private boolean insist(MendDecisions.Obstacle obstacle) {
    String name = obstacle.why().name();
    return obstacle
        .remedy()
        .filter(
            step ->
                (step.refreshes(name) && !readsPutBackRows(step))
                    || (forced.contains(step)
                        && request.forced().stream().anyMatch(step.job()::isAtLine)))
        .filter(
            step ->
                decisions.asIs.put(
                    step,
                    NameWrite.isOutside(name) && !outside.writes(step, name)
                        ? Staleness.FILES
                        : name))
        .isPresent();
  }

  private void holdBack(MendDecisions.Obstacle obstacle) {
    NightMember root = decisions.rootOf(obstacle.step());
    String reason =
        Optional.ofNullable(decisions.running.get(root))
                .filter(_ -> root.isDone())
                .map(it -> it.reason() + ", but ")
                .orElse("")
            + obstacle.why();
    if (decisions.heldBack.putIfAbsent(root, Optional.of(reason)) == null) {
      hindrances.put(root, obstacle);
    }
  }

  private NameReplay replayOf(WantedTimeline timeline) {
    return new NameReplay(timeline, series, decisions);
  }

  private WantedTimeline timelineOf(String name) {
    return Objects.requireNonNull(timelines.get(name));
  }
}
