package io.stowage.cli.night;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.NightReply;
import io.stowage.coordinator.external.NightListing;
import io.stowage.sql.lexer.IcebergTableReference;
import io.stowage.sql.statement.SqlStatement;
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
 * The exports and Iceberg tables that a series has written, and which of those writes precede a
 * step.
 */
final class OutsideWrites {
  /**
   * What a file is to a step that lists it, if the series has written it too late for that step.
   */
  enum LateWrite {
    /** There was no such file before, so the step passes over it. */
    CREATED,
    /** An earlier step of the night writes it too, and can do so again. */
    REPEATABLE,
    REPLACED
  }

  private final NightSteps steps;
  private final IcebergNamesakes icebergTables;
  private final Map<String, List<NameWrite>> writes = new TreeMap<>();

  /** The name in the record, by each spelling of its place. */
  private final SetMultimap<String, String> namesByPlace = HashMultimap.create();

  private final ListMultimap<String, NightMember> ownWriters = ArrayListMultimap.create();
  private int edition = -1;

  OutsideWrites(NightSteps steps, IcebergNamesakes icebergTables) {
    this.steps = steps;
    this.icebergTables = icebergTables;
  }

  boolean isEmpty() {
    return writes.isEmpty();
  }

  /** The names at some places of a listing, by the hashes of those. */
  List<Map.Entry<Long, String>> namesAt(Set<Long> places) {
    return namesByPlace.entries().stream()
        .map(it -> Map.entry(InputListing.hashOf(it.getKey()), it.getValue()))
        .filter(it -> places.contains(it.getKey()))
        .toList();
  }

  /** Whether the Iceberg tables that a step writes do not exist. */
  boolean lacksTablesOf(NightMember step) {
    return step.job().statements().stream()
        .flatMap(it -> IcebergIdentities.targetOf(it).stream())
        .allMatch(icebergTables::isMissing);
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
  Set<String> targetsOf(NightMember step) {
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

  private Stream<String> namesOf(IcebergTableReference table) {
    return namesByPlace.get(JobReceipt.OUTSIDE + IcebergIdentities.lastNameOf(table)).stream()
        .filter(name -> icebergTables.isSame(name, table));
  }

  Stream<String> namesOf(ExternalInput.ListedFile file) {
    if (file.table().isPresent()) {
      return namesOf(file.table().get());
    }
    return Stream.of(file.url(), file.realUrl())
        .map(NightListing::placeOf)
        .flatMap(place -> namesByPlace.get(place).stream())
        .distinct();
  }

  boolean comesBefore(NameWrite write, NightMember step) {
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

  List<NameWrite> writesOf(String name) {
    return writes.getOrDefault(name, List.of());
  }

  List<NameWrite> lateWrites(String name, NightMember step) {
    return writesOf(name).stream().filter(write -> !comesBefore(write, step)).toList();
  }

  /** The last step before another that replaces all of an export or a table. */
  Optional<NightMember> replacerBefore(String name, NightMember step) {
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

  static boolean replaces(NightMember step) {
    return step.job().statements().stream()
        .map(StatementEffect::of)
        .anyMatch(it -> it == StatementEffect.REPLACES || it == StatementEffect.CREATES);
  }

  Optional<LateWrite> lateWriteFor(String name, NightMember step) {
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

  synchronized String presentStateOf(String export) {
    return steps.series().timelineOf(export).state();
  }

  boolean isAsLeft(String export) {
    return presentStateOf(export).equals(writesOf(export).getLast().after());
  }

  /** A consumer may take the night's exports away. */
  Set<Long> ownPlaces() {
    return namesByPlace.keySet().stream()
        .filter(place -> !place.startsWith(JobReceipt.OUTSIDE))
        .map(InputListing::hashOf)
        .collect(Collectors.toSet());
  }

  /**
   * Writes outside are not published together, so a run may have ended before it replayed theirs.
   */
  boolean hasLeftOutLaterNights(String name, NightMember step) {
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
}
