package io.stowage.cli.night;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.NightReply;
import io.stowage.catalog.nightrecord.NightStep;
import io.stowage.coordinator.external.NightListing;
import io.stowage.model.schema.WriteExtent;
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
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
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
  private final RetryingJobSubmitter cluster;
  private final Map<String, List<NameWrite>> writes = new TreeMap<>();

  /** The name in the record, by each spelling of its place. */
  private final SetMultimap<String, String> namesByPlace = HashMultimap.create();

  private final Map<ExternalInput, List<ExternalInput.ListedFile>> listings =
      new ConcurrentHashMap<>();
  private final Map<NightMember, List<ExternalInput>> inputs = new ConcurrentHashMap<>();
  private final ListMultimap<String, NightMember> ownWriters = ArrayListMultimap.create();
  private int edition = -1;

  OutsideEffects(NightSteps steps, MendDecisions decisions, RetryingJobSubmitter cluster) {
    this.steps = steps;
    this.decisions = decisions;
    this.cluster = cluster;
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
        write
            .write()
            .writes()
            .map(JobReceipt.OUTSIDE::concat)
            .filter(writes::containsKey)
            .ifPresent(names::add);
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
      Set<Long> read = recordedListingOf(step).files().keySet();
      Stream<String> writtenForIt =
          step.own.stream()
              .flatMap(own -> own.node().needs().stream())
              .map(steps.members()::get)
              .flatMap(need -> targetsOf(need).stream());
      Streams.concat(
              targetsOf(step).stream(),
              filesOf(step).stream().flatMap(this::namesOf),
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

  private List<ExternalInput> inputsOf(NightMember step) {
    return inputs.computeIfAbsent(step, _ -> steps.externalInputsOf(step));
  }

  /** Lists the inputs of all steps that are done, several at a time. */
  void listAhead(int concurrency) {
    steps.members().parallelStream().filter(NightMember::isDone).forEach(this::inputsOf);
    List<ExternalInput> all =
        steps.members().stream()
            .filter(
                it -> it.result().filter(done -> !done.inputs().listing().isEmpty()).isPresent())
            .flatMap(it -> inputsOf(it).stream())
            .distinct()
            .toList();
    listings.putAll(
        all.stream()
            .gather(
                Gatherers.mapConcurrent(
                    concurrency, input -> Map.entry(input, cluster.list(input))))
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
  }

  private List<ExternalInput.ListedFile> filesOf(NightMember step) {
    return inputsOf(step).stream()
        .flatMap(input -> listings.computeIfAbsent(input, cluster::list).stream())
        .toList();
  }

  private Stream<String> namesOf(ExternalInput.ListedFile file) {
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
    if (inputsOf(step).isEmpty() && !step.job().writesOutside()) {
      return Optional.empty();
    }
    Optional<NightMember> writer =
        step.own.orElseThrow().node().needs().stream()
            .map(steps.members()::get)
            .filter(
                need ->
                    need.job().writesOutside()
                        && !inputsOf(step).isEmpty()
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
    if (!followsChanges || inputsOf(step).isEmpty()) {
      return Optional.empty();
    }
    Set<Long> unseen = new HashSet<>();
    Set<Long> overwritten = new HashSet<>();
    for (ExternalInput.ListedFile file : filesOf(step)) {
      namesOf(file)
          .flatMap(name -> lateWriteFor(name, step).stream())
          .forEach(
              late ->
                  (late == LateWrite.CREATED && !step.ranAsIs(Staleness.FILES)
                          ? unseen
                          : overwritten)
                      .add(InputListing.placeOf(file.url())));
    }
    InputListing now = InputListing.of(filesOf(step));
    overwritten.addAll(Sets.difference(ownPlaces(), now.files().keySet()));
    return now.without(Sets.union(unseen, overwritten))
        .changeSince(recordedListingOf(step).without(overwritten));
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

  private static InputListing recordedListingOf(NightMember step) {
    return InputListing.parse(
        step.result().map(it -> it.inputs().listing()).orElse(ByteString.EMPTY));
  }

  /** Adds to the decisions what a running step needs. */
  void require(NightMember step) {
    if (!decisions.asIs.containsEntry(step, Staleness.FILES)
        && (step.isDone() || !writes.isEmpty())) {
      requireInputs(step);
    }
    targetsOf(step).forEach(name -> requireTarget(step, name));
  }

  private void requireInputs(NightMember step) {
    Set<Long> lost = new HashSet<>(recordedListingOf(step).files().keySet());
    for (ExternalInput.ListedFile file : filesOf(step)) {
      lost.remove(InputListing.placeOf(file.url()));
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
    if (!lost.isEmpty()) {
      decisions.obstacles.add(
          new MendDecisions.Obstacle(
              step, new Staleness(Staleness.Cause.GONE, Staleness.FILES), Optional.of(step)));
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
            ? !JobReceipt.isExport(name)
                || isAsLeft(name)
                || presentStateOf(name).equals(JobReceipt.ABSENT)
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
          replaces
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
        ? step.job().replacing(SqlStatement::writesOutside)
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
    Map<Boolean, List<ExternalInput.ListedFile>> files =
        inputsOf(step).stream()
            .flatMap(input -> cluster.list(input).stream())
            .collect(
                Collectors.partitioningBy(
                    file ->
                        !asIs.contains(Staleness.FILES)
                            && namesOf(file)
                                .anyMatch(
                                    name ->
                                        lateWriteFor(name, step)
                                            .equals(Optional.of(LateWrite.CREATED)))));
    return new NightStep.StepInputs(
        InputListing.of(files.getOrDefault(false, List.of())).toBytes(steps.fileViewsOf(step)),
        files.getOrDefault(true, List.of()).stream().map(ExternalInput.ListedFile::url).toList(),
        asIs);
  }
}
