package io.stowage.cli.night;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.NightStep;
import io.stowage.model.schema.ObjectIds;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.WriteExtent;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.sql.statement.StatementParser;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the steps that a command lacks have left in the tables, and which of its own steps meet
 * that.
 *
 * <pre>
 * stowage run --night load --param DAY=monday  load.sql
 * stowage run --night load --param DAY=tuesday load.sql
 * </pre>
 *
 * The second command may correct a mistyped day, or load another. To undo the first would lose a
 * day, and to keep it would keep a mistake. So the night is stale until the user says which it is.
 */
final class AbsentWork {
  /** Begins the digest of a step that only takes a removed one back. */
  static final String UNDOING = "undo ";

  private static final int MOST_NAMES = 10;

  /** A step's change of a name. The write is empty if the user cannot see the name's timeline. */
  private record Remnant(NightMember step, String name, Optional<NameWrite> write) {}

  private final NightSteps steps;
  private final AbsentJobs stated;

  /** A statement that two files share would be taken for done, where each needs its own. */
  private final boolean sharesNoStep;

  private final ListMultimap<Long, String> namesById = ArrayListMultimap.create();
  private final List<Remnant> remnants = new ArrayList<>();
  private final ListMultimap<String, NightMember> users = ArrayListMultimap.create();

  AbsentWork(NightSteps steps) {
    this.steps = steps;
    stated = steps.absentJobs;
    sharesNoStep = !steps.hasStepOfAnotherSource();
    List<NightMember> absent = steps.absentMembers();
    if (absent.isEmpty()) {
      return;
    }
    for (NightMember step : steps.members()) {
      Sets.union(Set.copyOf(step.plan.queried()), step.mayWrite()).stream()
          .filter(name -> step.plan.queried().contains(name) || changesRows(step, name))
          .forEach(name -> users.put(name, step));
    }
    steps.series().read(absent.stream().flatMap(it -> it.mayWrite().stream()).distinct().toList());
    for (NightMember step : absent) {
      for (String name : Sets.filter(step.mayWrite(), NightSteps::isObject)) {
        List<NameWrite> all = steps.series().timelineOf(name).writes();
        Optional<NameWrite> own = all.stream().filter(it -> it.step().equals(step.id)).findAny();
        if (all.isEmpty() || own.filter(AbsentWork::hasChangedAnything).isPresent()) {
          remnants.add(new Remnant(step, name, own));
        }
      }
    }
    steps.series().read(users.keySet());
    for (String name : users.keySet()) {
      namesById.put(NameWrite.idIn(steps.series().timelineOf(name).state()), name);
    }
    namesById.removeAll(ObjectIds.NONE);
    remnants.removeIf(it -> correctorsOf(it).anyMatch(NightMember::isDone));
  }

  private static boolean hasChangedAnything(NameWrite write) {
    return write.extent() != WriteExtent.NONE
        && (write.extent() != WriteExtent.EDIT || !write.units().all().isEmpty());
  }

  private static boolean changesRows(NightMember step, String name) {
    return !step.onlyDoes(name, WriteExtent.NONE, WriteExtent.IF_MISSING);
  }

  /**
   * The steps that have come into the files since a withdrawn one left them, and write its name.
   */
  private Stream<NightMember> correctorsOf(Remnant remnant) {
    return namesOf(remnant).stream()
        .filter(_ -> steps.isWithdrawn(remnant.step.id))
        .flatMap(
            name ->
                steps.writersOf(name).stream().filter(it -> !it.onlyDoes(name, WriteExtent.NONE)))
        .filter(it -> it.plan.firstRun() > remnant.step.plan.lastRun());
  }

  /** The new steps that may or may not correct one that is left out. While any does, none runs. */
  Map<NightMember, String> doubts() {
    Map<NightMember, String> doubts = new LinkedHashMap<>();
    for (Remnant remnant : Iterables.filter(remnants, it -> needsAnswer(it.step))) {
      for (String name : namesOf(remnant)) {
        users.get(name).stream()
            .filter(user -> isInDoubt(user, remnant.step, changesRows(user, name)))
            .forEach(user -> doubts.putIfAbsent(user, doubtOn(remnant.step, name)));
      }
    }
    addDoubtsOutside(doubts);
    return doubts;
  }

  /** A step that an earlier command has withdrawn would be undone by any that writes its table. */
  private boolean needsAnswer(NightMember absent) {
    return !steps.isWithdrawnByCommand(absent) && !(stated == AbsentJobs.KEEP && mayKeep(absent));
  }

  private boolean mayKeep(NightMember absent) {
    return sharesNoStep && !steps.isWithdrawn(absent.id);
  }

  /** The table may have been renamed since. */
  private List<String> namesOf(Remnant remnant) {
    long id = NameWrite.idIn(remnant.write.map(NameWrite::after).orElse(""));
    return Stream.concat(Stream.of(remnant.name), namesById.get(id).stream()).distinct().toList();
  }

  private void addDoubtsOutside(Map<NightMember, String> doubts) {
    List<NightMember> writers =
        steps.absentMembers().stream()
            .filter(it -> !steps.isWithdrawn(it.id) && needsAnswer(it))
            .filter(
                it -> it.result().orElseThrow().writes().stream().anyMatch(NameWrite::isOutside))
            .filter(NightMember::hasJob)
            .toList();
    List<NightMember> fresh =
        steps.members().stream().filter(it -> !writers.isEmpty() && !it.isDone()).toList();
    var files =
        new ExternalFileOrder(
            Stream.concat(writers.stream(), fresh.stream()).map(NightMember::job).toList(),
            job ->
                job < writers.size()
                    ? List.of()
                    : steps.fileViewsOf(fresh.get(job - writers.size())));
    for (int at = 0; at < fresh.size(); at++) {
      NightMember step = fresh.get(at);
      int job = writers.size() + at;
      Set<Integer> needs = files.needs(job).collect(Collectors.toSet());
      for (int other = 0; other < writers.size(); other++) {
        NightMember old = writers.get(other);
        boolean sharesTable = step.job().mayUseIcebergTargetOf(old.job());
        boolean writes = sharesTable ? step.job().writesOutside() : files.shareTarget(job, other);
        if ((sharesTable || needs.contains(other)) && isInDoubt(step, old, writes)) {
          doubts.putIfAbsent(step, doubtOn(old, sharesTable ? "an Iceberg table" : "files"));
        }
      }
    }
  }

  /** Steps that one command has had do not correct each other, and its files are different ones. */
  private boolean isInDoubt(NightMember step, NightMember leftOut, boolean writes) {
    return !step.isDone()
        && step.recorded.filter(it -> haveRunTogether(it.plan(), leftOut.plan)).isEmpty()
        && (writes
            || steps.formerStepsOf(step.plan.file()).stream()
                .noneMatch(it -> haveRunTogether(it.plan(), leftOut.plan)));
  }

  private static boolean haveRunTogether(NightStep.StepPlan one, NightStep.StepPlan other) {
    return one.firstRun() <= other.lastRun() && other.firstRun() <= one.lastRun();
  }

  private String doubtOn(NightMember old, String name) {
    Optional<String> parameters = steps.otherParametersOf(old);
    String otherwise =
        mayKeep(old)
            ? "add --absent keep, which runs this job beside it"
            : parameters.isPresent() ? "give the night another name" : "name that file too";
    return "%s has written %s in this night, %s. If this command corrects that job, add --absent undo, which takes back what the absent jobs wrote wherever new ones write. If not, %s"
        .formatted(
            old.title(),
            name,
            parameters.orElse("and this command leaves out " + old.plan.file()),
            otherwise);
  }

  /**
   * The steps that use a table as a withdrawn one has left it, where no new step takes that back.
   * They are stale, since the table is not what the files make.
   */
  Map<NightMember, String> usersOfRemovedWork(boolean followsChanges) {
    Map<NightMember, String> stale = new LinkedHashMap<>();
    for (Remnant remnant : Iterables.filter(remnants, it -> it.write.isEmpty())) {
      correctorsOf(remnant)
          .forEach(
              it ->
                  stale.putIfAbsent(
                      it,
                      "it corrects %s, whose write to %s cannot be found or is hidden from you"
                          .formatted(remnant.step.title(), remnant.name)));
    }
    if (followsChanges && stated != AbsentJobs.KEEP) {
      removedWork()
          .forEach(
              (remnant, user) ->
                  stale.putIfAbsent(
                      user,
                      "%s is no longer in the files, but what it wrote is still in %s. To keep that, add --absent keep%s"
                          .formatted(
                              remnant.step.title(),
                              remnant.name,
                              canUndo(remnant) ? "; to take it back, add --absent undo" : "")));
    }
    return stale;
  }

  /** What no new step takes back, with the first step to which that matters. */
  private Map<Remnant, NightMember> removedWork() {
    Map<Remnant, NightMember> removed = new LinkedHashMap<>();
    for (Remnant remnant : remnants) {
      remnant
          .write
          .filter(_ -> steps.isWithdrawn(remnant.step.id))
          .filter(_ -> correctorsOf(remnant).findAny().isEmpty())
          .flatMap(write -> firstUserOf(remnant.name, write))
          .ifPresent(user -> removed.put(remnant, user));
    }
    return removed;
  }

  /** The next step that uses the name, unless it replaces all, or else the last that wrote it. */
  private Optional<NightMember> firstUserOf(String name, NameWrite write) {
    Optional<NightMember> next =
        users.get(name).stream().filter(it -> !steps.ranBefore(it, write)).findFirst();
    return next.isPresent()
        ? next.filter(it -> !it.overwrites(name) && !it.onlyRemoves(name))
        : lastWriterBefore(name, write);
  }

  private Optional<NightMember> lastWriterBefore(String name, NameWrite write) {
    return users.get(name).reversed().stream()
        .filter(it -> changesRows(it, name) && steps.ranBefore(it, write))
        .findFirst();
  }

  private static boolean canUndo(Remnant remnant) {
    return remnant.step.hasJob() && remnant.write.filter(it -> !it.redefines()).isPresent();
  }

  /**
   * A mend puts a table back only for a step that writes it. So this corrects each removed change
   * of rows by a statement that changes none.
   */
  NightFiles withCorrectionsOfRemovedWork(NightFiles files) {
    var replacements = new IdentityHashMap<ScriptJob, List<ScriptJob>>();
    Maps.filterKeys(removedWork(), AbsentWork::canUndo)
        .forEach(
            (remnant, user) -> {
              // In a file that writes the table anyway, it changes no other job's wait.
              Optional<NightMember> writer =
                  lastWriterBefore(remnant.name, remnant.write.orElseThrow());
              ScriptJob place = writer.orElse(user).job();
              List<ScriptJob> jobs =
                  replacements.computeIfAbsent(place, _ -> new ArrayList<>(List.of(place)));
              jobs.add(writer.isPresent() ? jobs.size() : 0, correctionOf(remnant, place));
            });
    return files.replacing(job -> replacements.getOrDefault(job, List.of(job)).stream());
  }

  private static ScriptJob correctionOf(Remnant remnant, ScriptJob place) {
    String text =
        "DELETE FROM %s.%s WHERE false"
            .formatted(
                SqlIdentifiers.quote(ObjectNames.schemaOf(remnant.name)),
                SqlIdentifiers.quote(ObjectNames.localName(remnant.name)));
    return new ScriptJob(
        place.file(),
        place.path(),
        place.line(),
        "%s%d %s ".formatted(UNDOING, remnant.step.id.step(), remnant.name),
        List.of(StatementParser.parseOne(text)),
        remnant.step.job().settings(),
        Optional.empty());
  }

  /** A sentence for each file with steps whose work stays. */
  List<String> notices() {
    SetMultimap<String, String> names = MultimapBuilder.treeKeys().treeSetValues().build();
    remnants.stream()
        .filter(it -> it.write.isPresent() && correctorsOf(it).findAny().isEmpty())
        .forEach(it -> names.put(it.step.plan.file(), it.name));
    return names.asMap().entrySet().stream()
        .map(
            it ->
                "This command lacks jobs that the night has run from %s. What they wrote stays in %s%s"
                    .formatted(
                        it.getKey(),
                        it.getValue().stream().limit(MOST_NAMES).collect(Collectors.joining(", ")),
                        it.getValue().size() > MOST_NAMES
                            ? " and %d more".formatted(it.getValue().size() - MOST_NAMES)
                            : ""))
        .toList();
  }
}
