package io.stowage.cli.night;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.NightReply;
import io.stowage.catalog.nightrecord.NightStep;
import io.stowage.coordinator.external.NightListing;
import io.stowage.model.schema.WriteExtent;
import io.stowage.sql.lexer.IcebergTableReference;
import io.stowage.sql.statement.SqlStatement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a mend must know of external files and Iceberg tables. They have no versions to go back to,
 * so an export that came too late for a step is hidden from it or written anew, or else the step is
 * stale.
 */
final class OutsideEffects {
  /**
   * What a file is to a step that lists it, if the series has written it too late for that step.
   */
  private enum LateWrite {
    /** There was no such file before, so the step passes over it. */
    CREATED,
    /** An earlier step of the night writes it too, and can do so again. */
    REPEATABLE,
    REPLACED
  }

  private final NightSteps steps;
  private final MendDecisions decisions;
  private final Map<String, List<NameWrite>> writes = new TreeMap<>();

  /** The name in the record, by each spelling of its place. */
  private final SetMultimap<String, String> namesByPlace = HashMultimap.create();

  private final StepFiles files;
  private final IcebergNamesakes icebergTables;
  private final ListMultimap<String, NightMember> ownWriters = ArrayListMultimap.create();
  private int edition = -1;

  OutsideEffects(NightSteps steps, MendDecisions decisions, RetryingJobSubmitter cluster) {
    this(
        steps,
        decisions,
        new StepFiles(steps, cluster),
        new IcebergNamesakes(cluster.icebergTables()));
  }

  private OutsideEffects(
      NightSteps steps, MendDecisions decisions, StepFiles files, IcebergNamesakes icebergTables) {
    this.steps = steps;
    this.decisions = decisions;
    this.files = files;
    this.icebergTables = icebergTables;
  }

  /** For another plan of the same night. It lists nothing again. */
  OutsideEffects under(MendDecisions others) {
    return new OutsideEffects(steps, others, files, icebergTables);
  }

  /** Reads the writes of as much of the series as has been read. */
  void catchUp() {
    if (edition == steps.series().edition()) {
      return;
    }
    edition = steps.series().edition();
    ownWriters.clear();
    for (NightReply.NameTimeline timeline : steps.series().outsideWrites()) {
      List<NameWrite> ofSeries =
          timeline.writes().stream()
              .filter(it -> steps.series().rankOf(it.step().night()).isPresent())
              .toList();
      if (!ofSeries.isEmpty()) {
        writes.put(timeline.name(), ofSeries);
        placesOf(timeline.name()).forEach(place -> namesByPlace.put(place, timeline.name()));
      }
    }
    steps
        .members()
        .forEach(member -> targetsOf(member).forEach(name -> ownWriters.put(name, member)));
  }

  /** Catalogs may put namespaces before the name of an Iceberg table, or ignore its case. */
  private static List<String> placesOf(String name) {
    if (!JobReceipt.isExport(name)) {
      return List.of(
          JobReceipt.OUTSIDE + name.substring(name.lastIndexOf('.') + 1).toLowerCase(Locale.ROOT));
    }
    String end = name.endsWith("/") ? "/" : "";
    return ExternalFileOrder.spellingsOf(
            name.substring(JobReceipt.EXPORT.length(), name.length() - end.length()))
        .stream()
        .map(url -> url + end)
        .toList();
  }

  /** The names in the record that a step writes. */
  private Set<String> targetsOf(NightMember step) {
    Set<String> names = new TreeSet<>();
    for (SqlStatement statement :
        writes.isEmpty() ? List.<SqlStatement>of() : step.job().statements()) {
      if (statement instanceof SqlStatement.CopyToLocation copy) {
        placesOf(JobReceipt.nameOfExport(copy.url(), copy.isSingleFile()))
            .forEach(place -> names.addAll(namesByPlace.get(place)));
      } else if (statement instanceof SqlStatement.WriteToIceberg write) {
        namesOf(write.table()).forEach(names::add);
      }
    }
    return names;
  }

  boolean writes(NightMember step, String name) {
    return targetsOf(step).contains(name);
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
              .flatMap(need -> targetsOf(need).stream());
      Streams.concat(
              targetsOf(step).stream(),
              files.of(step).stream().flatMap(this::namesOf),
              writtenForIt,
              namesByPlace.entries().stream()
                  .filter(it -> read.contains(InputListing.hashOf(it.getKey())))
                  .map(Map.Entry::getValue))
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

  private Stream<String> namesOf(IcebergTableReference table) {
    return namesByPlace.get(JobReceipt.OUTSIDE + IcebergIdentities.lastNameOf(table)).stream()
        .filter(name -> icebergTables.isSame(name, table));
  }

  private Stream<String> namesOf(ExternalInput.ListedFile file) {
    if (file.table().isPresent()) {
      return namesOf(file.table().get());
    }
    return Stream.of(file.url(), file.realUrl())
        .map(NightListing::placeOf)
        .flatMap(place -> namesByPlace.get(place).stream())
        .distinct();
  }

  private boolean comesBefore(NameWrite write, NightMember step) {
    Optional<NightMember> author = steps.member(write.step());
    if (author
        .filter(it -> it.own.isPresent() || step.own.isEmpty() || !steps.isOwn(it.id))
        .isPresent()) {
      return author.get().order < step.order;
    }
    long order = NightMember.orderOf(steps.series().rankOf(write.step().night()).orElseThrow(), -1);
    return (steps.isOwn(write.step()) && step.own.isPresent())
        ? !steps.isWithdrawn(write.step()) && !steps.ranBefore(step, write)
        : order < step.order;
  }

  private List<NameWrite> writesOf(String name) {
    return writes.getOrDefault(name, List.of());
  }

  private List<NameWrite> lateWrites(String name, NightMember step) {
    return writesOf(name).stream().filter(write -> !comesBefore(write, step)).toList();
  }

  /** The last step before another that replaces all of an export or a table. */
  private Optional<NightMember> replacerBefore(String name, NightMember step) {
    Stream<NightMember> recorded =
        writesOf(name).stream()
            .filter(write -> comesBefore(write, step))
            .flatMap(write -> steps.member(write.step()).stream());
    return Stream.concat(recorded, ownWriters.get(name).stream())
        .filter(
            it ->
                it.id.night() == step.id.night()
                    && it.order < step.order
                    && it.hasJob()
                    && replaces(it))
        .max(Comparator.comparingLong(it -> it.order));
  }

  private static boolean replaces(NightMember step) {
    return step.job().statements().stream()
        .map(StatementEffect::of)
        .anyMatch(it -> it == StatementEffect.REPLACES || it == StatementEffect.CREATES);
  }

  private Optional<LateWrite> lateWriteFor(String name, NightMember step) {
    List<NameWrite> all = writesOf(name);
    List<NameWrite> late = lateWrites(name, step);
    if (late.isEmpty() || (JobReceipt.isExport(name) && comesBefore(all.getLast(), step))) {
      return Optional.empty();
    }
    if (replacerBefore(name, step).isPresent()) {
      return Optional.of(LateWrite.REPEATABLE);
    }
    boolean isCreated =
        JobReceipt.isExport(name)
            && late.size() == all.size()
            && all.getFirst().before().equals(JobReceipt.ABSENT);
    // Once the night has given a URL up, a file that is delivered there is an input like any other.
    return steps.isWithdrawn(all.getLast().step())
            && JobReceipt.isExport(name)
            && !all.getLast().after().equals(JobReceipt.UNSEEN)
            && !isAsLeft(name)
            && !presentStateOf(name).equals(JobReceipt.UNKNOWN)
        ? Optional.empty()
        : Optional.of(isCreated ? LateWrite.CREATED : LateWrite.REPLACED);
  }

  private synchronized String presentStateOf(String export) {
    return steps.series().timelineOf(export).state();
  }

  private boolean isAsLeft(String export) {
    return presentStateOf(export).equals(writesOf(export).getLast().after());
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
    for (String name : targetsOf(step)) {
      NameWrite last = writesOf(name).getLast();
      if (comesBefore(last, step)
          && (steps.member(last.step()).isPresent() || !steps.isOwn(last.step()))
          && (JobReceipt.isExport(name) || last.extent() == WriteExtent.OBJECT)) {
        return Optional.of("an earlier job has replaced its output");
      }
      if (followsChanges
          && replaces(step)
          && !step.ranAsIs(name)
          && hasLeftOutLaterNights(name, step)) {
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
      namesOf(file)
          .flatMap(name -> lateWriteFor(name, step).stream())
          .forEach(
              late ->
                  (late == LateWrite.CREATED && !step.ranAsIs(Staleness.FILES)
                          ? unseen
                          : overwritten)
                      .add(InputListing.placeOf(file.url())));
    }
    InputListing now = InputListing.of(files.of(step));
    overwritten.addAll(Sets.difference(ownPlaces(), now.files().keySet()));
    return now.without(Sets.union(unseen, overwritten))
        .changeSince(StepFiles.recordedFor(step).without(overwritten));
  }

  /**
   * Writes outside are not published together, so a run may have ended before it replayed theirs.
   */
  private boolean hasLeftOutLaterNights(String name, NightMember step) {
    Set<Long> replaced = new HashSet<>();
    Set<Long> present = new HashSet<>();
    for (NameWrite write : lateWrites(name, step)) {
      if (write.step().equals(step.id)) {
        replaced.addAll(present);
        present.clear();
      } else if (!steps.isOwn(write.step())) {
        present.add(write.step().night());
      }
    }
    return !present.containsAll(replaced);
  }

  /** A consumer may take the night's exports away. */
  private Set<Long> ownPlaces() {
    return namesByPlace.keySet().stream()
        .filter(place -> !place.startsWith(JobReceipt.OUTSIDE))
        .map(InputListing::hashOf)
        .collect(Collectors.toSet());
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
      if (step.isDone() || !writes.isEmpty() || !steps.correctedBy(step).isEmpty()) {
        requireInputs(step);
      }
      if (!isForced) {
        requireComparableInputs(step);
      }
    }
    targetsOf(step).forEach(name -> requireTarget(step, name));
  }

  /** Once a later night has run, a source holds that night's rows, as far as anybody can tell. */
  private void requireComparableInputs(NightMember step) {
    NightSeries series = steps.series();
    if (decisions.needsFormerInputs(step, series)) {
      if (!files.areComparable(step)
          || files.of(step).stream().anyMatch(it -> hasChanged(it, step))) {
        lose(step, "what %s read may have changed since".formatted(series.titleOf(step)));
      }
    } else if ((step.isDone() || !steps.correctedBy(step).isEmpty())
        && !decisions.done.contains(step.id)
        && !files.areComparable(step)) {
      series.laterNights().stream()
          .map(series::nameOf)
          .filter(night -> !decisions.backfilled.contains(night))
          .findFirst()
          .ifPresent(
              night ->
                  lose(
                      step,
                      "its source has only its present rows, and %s has run since"
                          .formatted(night)));
    }
  }

  /** Whether somebody outside the series has changed a file since a step read it. */
  private boolean hasChanged(ExternalInput.ListedFile file, NightMember step) {
    return files.hasChanged(file, step)
        && namesOf(file).noneMatch(name -> !JobReceipt.isExport(name) || isAsLeft(name));
  }

  private void lose(NightMember step, String detail) {
    decisions.obstacles.add(
        new MendDecisions.Obstacle(
            step, new Staleness(Staleness.Cause.GONE, Staleness.FILES, detail), Optional.of(step)));
  }

  private void requireInputs(NightMember step) {
    Set<Long> lost = new HashSet<>(files.goneFor(step));
    for (ExternalInput.ListedFile file : files.of(step)) {
      namesOf(file)
          .forEach(
              name ->
                  lateWriteFor(name, step)
                      .ifPresent(
                          late -> {
                            boolean isSafe =
                                late == LateWrite.CREATED ? isAsLeft(name) : rewrite(name, step);
                            if (!isSafe) {
                              decisions.obstacles.add(
                                  new MendDecisions.Obstacle(
                                      step,
                                      new Staleness(Staleness.Cause.OUTSIDE, name),
                                      Optional.of(step)));
                            }
                          }));
    }
    namesByPlace.entries().stream()
        .filter(
            it ->
                lost.contains(InputListing.hashOf(it.getKey()))
                    && (rewrite(it.getValue(), step)
                        || lateWriteFor(it.getValue(), step)
                            .equals(Optional.of(LateWrite.CREATED))))
        .toList()
        .forEach(it -> lost.remove(InputListing.hashOf(it.getKey())));
    if (!lost.isEmpty() && !decisions.resumed.contains(step)) {
      lose(
          step,
          "%d of the files that %s read"
              .formatted(lost.size(), step.own.isPresent() ? "it" : steps.series().titleOf(step)));
    }
  }

  private boolean rewrite(String name, NightMember step) {
    return replacerBefore(name, step)
        .filter(
            writer ->
                decisions.takeAlong(writer, step, step.title() + " needs what this job wrote"))
        .isPresent();
  }

  private void requireTarget(NightMember step, String name) {
    List<NameWrite> late = lateWrites(name, step);
    boolean isAsIs = decisions.asIs.containsEntry(step, name);
    if (late.isEmpty() || isAsIs) {
      return;
    }
    boolean replaces = replaces(step);
    boolean isSafe =
        replaces
            ? JobReceipt.isExport(name)
                ? isAsLeft(name) || presentStateOf(name).equals(JobReceipt.ABSENT)
                : step.job().statements().stream()
                    .flatMap(it -> IcebergIdentities.targetOf(it).stream())
                    .allMatch(icebergTables::isMissing)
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
    return replaces(step)
            && targetsOf(step).stream().anyMatch(name -> !lateWrites(name, step).isEmpty())
        ? step.job().replacing(SqlStatement.CopyToLocation.class::isInstance)
        : step.job();
  }

  /** The states of its target that a COPY may replace. One that has never run does what it says. */
  List<String> discardableBy(NightMember step) {
    return targetsOf(step).stream()
        .filter(
            name ->
                JobReceipt.isExport(name)
                    && !lateWrites(name, step).isEmpty()
                    && !decisions.asIs.containsEntry(step, name))
        .filter(
            name ->
                decisions.running.keySet().stream()
                    .noneMatch(
                        other ->
                            other.order < step.order
                                && other.job().writesOutside()
                                && targetsOf(other).contains(name)))
        .findFirst()
        .map(name -> List.of(writesOf(name).getLast().after()))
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

  /** A replayed step also passes over what others have put into its folders since. */
  private boolean isTooLate(ExternalInput.ListedFile file, NightMember step) {
    List<String> names = namesOf(file).toList();
    return names.isEmpty()
        ? decisions.needsFormerInputs(step, steps.series())
            && !StepFiles.recordedFor(step).files().containsKey(InputListing.placeOf(file.url()))
        : names.stream()
            .anyMatch(name -> lateWriteFor(name, step).equals(Optional.of(LateWrite.CREATED)));
  }
}
