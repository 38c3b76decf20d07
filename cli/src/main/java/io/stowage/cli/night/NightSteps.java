package io.stowage.cli.night;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.NightStep;
import io.stowage.catalog.nightrecord.StepId;
import io.stowage.model.external.ExternalTableName;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.PastTableName;
import io.stowage.sql.lexer.IcebergTableReference;
import io.stowage.sql.statement.SqlStatement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The jobs of the present files as the steps of their night, and the recorded steps that they leave
 * out.
 */
final class NightSteps {
  /** They tell of the cluster or its past, which no mending makes untrue. */
  private static final Pattern NOT_OF_OBJECTS =
      Pattern.compile(
          "system\\.(audit|audit_status|backups|job_receipts|jobs|load_history|locations|night_steps|nights|nodes|plans|pool_users|pools|repairs|stages|users|worker_load)");

  final AbsentJobs absentJobs;

  private final NightSeries series;
  private final List<NightMember> members = new ArrayList<>();
  private final Map<Long, NightMember> byId = new HashMap<>();
  private final Map<Long, NightStep> absent = new HashMap<>();

  /**
   * By their files' present paths. Those of files that the command does not name are under none.
   */
  private final ListMultimap<String, NightStep> withdrawnByFile;

  private final Supplier<ListMultimap<String, NightMember>> absentByWrite =
      Suppliers.memoize(this::indexAbsentSteps);
  private final StepMatcher matcher;
  private final List<Integer> givenPlaces;
  private final ListMultimap<String, NightMember> writers = ArrayListMultimap.create();
  private final ListMultimap<String, NightStep> recordedByFile;

  /** The names that the night may take from a view. */
  private final Set<String> redefined = new HashSet<>();

  private final List<String> turnedFiles;
  private final ScriptObjectUse objects;

  NightSteps(
      NightSeries series,
      NightFiles files,
      ClusterNames names,
      Function<IcebergTableReference, IcebergIdentities.Identity> icebergTables,
      FileOrder order) {
    this.series = series;
    absentJobs = files.absent();
    matcher = new StepMatcher(series, files, names);
    List<ScriptJob> jobs = matcher.jobs();
    List<Optional<NightStep>> recorded =
        IntStream.range(0, jobs.size()).mapToObj(matcher::stepOf).toList();
    series.ownSteps().forEach(step -> absent.put(step.id(), step));
    long lastId = absent.keySet().stream().mapToLong(id -> id).max().orElse(0);
    ToLongFunction<String> usualMillis =
        timesOf(
            recorded.stream().allMatch(it -> it.flatMap(NightStep::result).isPresent())
                ? List.of()
                : series.previousSteps());

    var graph = JobDependencyGraph.of(jobs, names, icebergTables, order, series::existedBefore);
    turnedFiles = graph.turnedFiles();
    objects = graph.objects();
    givenPlaces = graph.inOrder();
    List<JobDependencyGraph.JobWithDependencies> nodes = graph.steps();
    for (int given : graph.inOrder()) {
      JobDependencyGraph.JobWithDependencies node = nodes.get(members.size());
      Optional<NightStep> old = recorded.get(given);

      Map<String, List<SqlStatement>> changes =
          Maps.toMap(
              Sets.filter(objects.changedBy(given), NightSteps::isObject),
              name -> objects.changesOf(given, name));
      Set<String> read = objects.readBy(given);
      long run = series.own().run();
      var plan =
          new NightStep.StepPlan(
              node.job().path(),
              matcher.digestOf(given),
              node.job().title(),
              members.size(),
              node.awaited().stream().map(other -> members.get(other).id.step()).sorted().toList(),
              Sets.union(read, changes.keySet()).stream().filter(NightSteps::isObject).toList(),
              objects.rowsUsedBy(given).stream().filter(NightSteps::isObject).toList(),
              old.map(it -> it.plan().firstRun()).orElse(run),
              run,
              old.filter(it -> it.result().isPresent())
                  .map(it -> Math.max(1, it.progress().millis()))
                  .orElseGet(() -> usualMillis.applyAsLong(node.job().title())),
              matcher.sourceOf(given));
      boolean readsSystemTables =
          node.job().isWrite()
              && read.stream()
                  .anyMatch(
                      name ->
                          ScriptObjectUse.mayBeSystemTable(name)
                              && !NOT_OF_OBJECTS.matcher(name).matches());
      var member =
          new NightMember(
              new StepId(series.own().id(), old.isPresent() ? old.get().id() : ++lastId),
              NightMember.orderOf(series.ownRank(), members.size()),
              plan,
              old,
              Optional.of(new NightMember.FileJob(node, changes, readsSystemTables)),
              () -> Optional.of(node.job()));
      members.add(member);
      if (node.job().statements().stream().anyMatch(StatementEffect::mayEndView)) {
        redefined.addAll(member.mayWrite());
      }
      changes.keySet().forEach(name -> writers.put(name, member));
      byId.put(member.id.step(), member);
      absent.remove(member.id.step());
    }
    Function<NightStep, String> pathOf = step -> matcher.fileOf(step).map(JobFile::path).orElse("");
    withdrawnByFile = Multimaps.index(withdrawnSteps(), pathOf::apply);
    recordedByFile = Multimaps.index(series.ownSteps(), pathOf::apply);
    placeLeftOutSteps();
  }

  /** Each follows the steps that ran before it and share a name with it. */
  private void placeLeftOutSteps() {

    List<NightStep> leftOut =
        absent.values().stream()
            .filter(it -> it.result().isPresent() && !matcher.isWithdrawn(it))
            .sorted(Comparator.comparingLong(it -> it.result().orElseThrow().firstDoneAt()))
            .toList();
    ListMultimap<String, NightMember> users = ArrayListMultimap.create();
    members.stream()
        .filter(_ -> !leftOut.isEmpty())
        .forEach(member -> member.plan.names().forEach(name -> users.put(name, member)));
    Map<String, Integer> places = new HashMap<>();
    int count = 0;
    for (NightStep step : leftOut) {
      var id = new StepId(series.own().id(), step.id());
      int place =
          step.plan().names().stream()
              .flatMap(
                  name ->
                      Stream.concat(
                          Stream.of(places.getOrDefault(name, -1)),
                          users.get(name).stream()
                              .filter(user -> ranBefore(user, id, 0))
                              .map(user -> user.plan.position())))
              .max(Comparator.naturalOrder())
              .orElse(-1);
      step.plan().names().forEach(name -> places.put(name, place));
      byId.put(
          step.id(),
          series.recordedMember(
              id,
              NightMember.orderOf(series.ownRank(), place) + (long) NightMember.STRIDE * ++count,
              step));
    }
  }

  /**
   * A job whose words have changed, as by a parameter, is known by its place, or else by its table.
   */
  private static ToLongFunction<String> timesOf(List<NightStep> earlier) {
    UnaryOperator<String> tableOf = title -> title.replaceFirst(" \\(.*", "");
    Map<String, Long> millis = new HashMap<>();
    for (NightStep step : Iterables.filter(earlier, it -> it.result().isPresent())) {
      Stream.of(step.plan().title(), tableOf.apply(step.plan().title()))
          .forEach(key -> millis.put(key, Math.max(1, step.progress().millis())));
    }
    return title -> millis.getOrDefault(title, millis.getOrDefault(tableOf.apply(title), 0L));
  }

  static boolean isObject(String name) {
    return !(ObjectNames.isProvidedBySystem(name)
        || ObjectNames.isTemporary(name)
        || NameWrite.isOutside(name)
        || PastTableName.isOne(name)
        || ExternalTableName.parse(name).isPresent());
  }

  NightSeries series() {
    return series;
  }

  /** Each comes after those that it waits for. */
  List<NightMember> members() {
    return members;
  }

  List<String> turnedFiles() {
    return turnedFiles;
  }

  /** Of another night, only if its steps have been read. */
  Optional<NightMember> member(StepId id) {
    return isOwn(id) ? Optional.ofNullable(byId.get(id.step())) : series.otherMember(id);
  }

  boolean isOwn(StepId id) {
    return id.night() == series.own().id();
  }

  /** Whether the step has been corrected or removed. See {@link StepMatcher}. */
  boolean isWithdrawn(StepId id) {
    return absentStep(id).filter(matcher::isWithdrawn).isPresent();
  }

  boolean isWithdrawnByCommand(NightMember absentStep) {
    return absentStep.recorded.filter(matcher::isWithdrawnByCommand).isPresent();
  }

  List<NightStep> withdrawnSteps() {
    return absent.values().stream().filter(matcher::isWithdrawn).toList();
  }

  /** The steps that are done, and that the command does not have. */
  List<NightMember> absentMembers() {
    return series.ownSteps().stream()
        .filter(step -> absent.containsKey(step.id()) && step.result().isPresent())
        .map(step -> series.recordedMember(new StepId(series.own().id(), step.id()), 0, step))
        .toList();
  }

  /** All that the record has under the path of one of the command's files. */
  List<NightStep> formerStepsOf(String path) {
    return recordedByFile.get(path);
  }

  /** The withdrawn steps of its file, and those of former files that have written what it does. */
  private Stream<NightStep> forerunnersOf(NightMember step) {
    return Stream.concat(
        withdrawnByFile.get(step.plan.file()).stream(),
        withdrawnByFile.get("").stream()
            .filter(
                old ->
                    old.result()
                        .filter(it -> !Collections.disjoint(it.writes(), step.mayWrite()))
                        .isPresent()));
  }

  List<NightMember> writersOf(String name) {
    return writers.get(name);
  }

  /** See {@link ScriptObjectUse#changedAheadOf}. */
  List<String> namesakesAheadOf(NightMember step, String name) {
    return objects.changedAheadOf(givenPlaces.get(step.plan.position()), name);
  }

  /** Whether a job counts as done that has run from another file, or for other parameters. */
  boolean hasStepOfAnotherSource() {
    return members.stream()
        .filter(NightMember::isDone)
        .flatMap(step -> step.recorded.stream())
        .anyMatch(it -> matcher.fileOf(it).isEmpty() || matcher.hasOtherParameters(it));
  }

  /** The file from which a step has run, unless the command names or corrects that. */
  Optional<String> leftOutFileOf(NightMember step) {
    return step.recorded
        .filter(it -> absentJobs != AbsentJobs.UNDO && matcher.fileOf(it).isEmpty())
        .map(it -> it.plan().file());
  }

  /** The end of a sentence, if the command's parameters may not be those of a recorded step. */
  Optional<String> otherParametersOf(NightMember step) {
    return step.recorded
        .filter(it -> isOwn(step.id) && matcher.hasOtherParameters(it))
        .map(matcher::changedParametersOf)
        .map(
            names ->
                names.isEmpty()
                    ? "with parameters that an earlier release has not recorded"
                    : "with another value of " + String.join(" and ", names));
  }

  /** The objects that such steps have written. */
  List<String> namesOfWithdrawnSteps() {
    return withdrawnSteps().stream()
        .flatMap(step -> step.result().stream())
        .flatMap(result -> result.writes().stream())
        .filter(NightSteps::isObject)
        .distinct()
        .toList();
  }

  /** Whether a step that is not done has come into the files since a withdrawn one left them. */
  boolean mayCorrect(NightMember member, StepId old) {
    return isWithdrawn(old)
        && !member.isDone()
        && member.plan.firstRun() > absentStep(old).orElseThrow().plan().lastRun();
  }

  /** The steps that are done, and whose writes a new one may take the place of, oldest first. */
  List<NightMember> correctedBy(NightMember member) {
    if (member.isDone()) {
      return List.of();
    }
    return member.mayWrite().stream()
        .flatMap(name -> absentByWrite.get().get(name).stream())
        .filter(old -> mayCorrect(member, old.id))
        .distinct()
        .sorted(Comparator.comparingLong(NightMember::doneAt))
        .toList();
  }

  /** Only a write that is still in its timeline counts, and not one that a mend has undone. */
  private ListMultimap<String, NightMember> indexAbsentSteps() {
    ListMultimap<String, NightMember> index = ArrayListMultimap.create();
    series.read(namesOfWithdrawnSteps());
    for (NightStep step : absent.values()) {
      var id = new StepId(series.own().id(), step.id());
      NightMember old = series.recordedMember(id, 0, step);
      for (String name : isWithdrawn(id) ? old.mayWrite() : Set.<String>of()) {
        if (series.timelineOf(name).writes().stream().anyMatch(it -> it.step().equals(id))) {
          index.put(name, old);
        }
      }
    }
    return index;
  }

  /** A step that the files no longer have keeps its place after the steps that ran before it. */
  boolean ranBefore(NightMember member, NameWrite ofAbsentStep) {
    return ranBefore(member, ofAbsentStep.step(), ofAbsentStep.author().doneAt());
  }

  private boolean ranBefore(NightMember member, StepId other, long unlessDone) {
    long written =
        absentStep(other)
            .flatMap(NightStep::result)
            .map(NightStep.StepResult::firstDoneAt)
            .orElse(unlessDone);
    if (absentStep(other)
        .filter(it -> it.plan().digest().startsWith(AbsentWork.UNDOING))
        .isPresent()) {
      // It has no place in the files, and the steps that followed it have run again with it.
      return member.isDone() && member.doneAt() < written;
    }
    // A correction has the place of what it corrects.
    Stream<NightStep.StepResult> corrected =
        forerunnersOf(member)
            .filter(
                old -> old.id() != other.step() && old.plan().lastRun() < member.plan.firstRun())
            .flatMap(old -> old.result().stream());
    return Stream.concat(member.result().stream(), corrected)
        .anyMatch(result -> result.firstDoneAt() < written);
  }

  private Optional<NightStep> absentStep(StepId id) {
    return Optional.ofNullable(absent.get(id.step())).filter(_ -> isOwn(id));
  }

  /** The files and tables outside the cluster that a step reads, also through views. */
  List<ExternalInput> externalInputsOf(NightMember step) {
    return ExternalInput.allOf(step.job(), fileViewsOf(step));
  }

  /**
   * The texts of the views through which a step reads files. Only the record has those that the
   * night has since dropped, renamed or replaced.
   */
  List<String> fileViewsOf(NightMember step) {
    Set<String> changed = Sets.intersection(step.names(), redefined);
    // A correction may read the same views as the step that it corrects.
    Stream<NightStep> earlier =
        step.isDone() || changed.isEmpty()
            ? step.recorded.stream().filter(_ -> !changed.isEmpty())
            : forerunnersOf(step).filter(old -> !Collections.disjoint(old.plan().names(), changed));
    Stream<String> recorded =
        earlier
            .flatMap(old -> old.result().stream())
            .flatMap(result -> InputListing.viewTextsIn(result.inputs().listing()).stream());
    return Stream.concat(
            objects.viewTextsOf(step.job(), step.plan.queried(), step.mayWrite()).stream(),
            recorded)
        .filter(text -> Ascii.toLowerCase(text).contains("read_"))
        .distinct()
        .toList();
  }
}
