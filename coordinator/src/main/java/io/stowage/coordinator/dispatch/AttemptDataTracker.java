package io.stowage.coordinator.dispatch;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.Copyset;
import io.stowage.coordinator.dispatch.AttemptWorkers.Standing;
import io.stowage.coordinator.external.ExternalData;
import io.stowage.coordinator.external.ExternalSink;
import io.stowage.coordinator.external.ExternalTable;
import io.stowage.coordinator.taskplanning.AssignedInput;
import io.stowage.coordinator.taskplanning.DataLocations;
import io.stowage.model.external.ExternalFile;
import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.plan.Scan;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.NamedStoredJoin;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TablePart;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.ClusterLoad;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * Tracks where one attempt's data is: the replicas of its pinned files, the outputs of its finished
 * tasks, and the workers, links and replicas that have failed during it.
 */
public final class AttemptDataTracker implements DataLocations {
  /** An attempt avoids at most one worker in this many. */
  private static final int WORKERS_FOR_EACH_AVOIDED = 4;

  private final Map<String, TableManifest> manifests;
  private final LaterHolders laterHolders;
  private final ExternalData external;
  private final ColocationGroup group;
  private final Map<Scan, List<ExternalFile>> externalFiles = new HashMap<>();
  private final Map<String, TableManifest> storedJoins = new HashMap<>();
  private final Supplier<ClusterTopology> topologies;
  private final Map<Integer, StageExecution> stages = new HashMap<>();

  private final AttemptWorkers workers = new AttemptWorkers();
  private ClusterLoad health = ClusterLoad.UNKNOWN;
  private final Set<WorkerId> avoided = new HashSet<>();
  private final Set<FileReplica> damaged = new LinkedHashSet<>();
  private final Set<WorkerId> usable = new HashSet<>();
  private final BrokenLinks links = new BrokenLinks(this::usableWorkers);
  private final Set<WorkerId> lagging = new HashSet<>();

  /** The tasks of which each worker has, or once had, an output or a copy. */
  private final SetMultimap<WorkerId, TaskExecution> outputsOn = LinkedHashMultimap.create();

  private final SequencedSet<TaskExecution> changedOutputs = new LinkedHashSet<>();
  private final SequencedSet<WorkerId> changedWorkers = new LinkedHashSet<>();
  private ClusterTopology topology;
  private List<WorkerId> up = List.of();
  private InheritedTasks inherited = InheritedTasks.none();
  private OptionalLong mirrorAffinity = OptionalLong.empty();

  /** One worker's copy of a file. */
  public record FileReplica(FileId file, WorkerId worker) {}

  public AttemptDataTracker(
      Map<String, TableManifest> manifests, Supplier<ClusterTopology> topologies) {
    this(manifests, ExternalData.NONE, ColocationGroup.CLUSTER, topologies, LaterHolders.none());
  }

  /**
   * An external table gets a manifest without files, so that re-planning finds it like any other.
   */
  public AttemptDataTracker(
      Map<String, TableManifest> manifests,
      ExternalData external,
      ColocationGroup group,
      Supplier<ClusterTopology> topologies,
      LaterHolders laterHolders) {
    this.laterHolders = laterHolders;
    this.group = group;
    this.manifests = new HashMap<>(manifests);
    this.external = external;
    external
        .tables()
        .forEach(
            (name, table) -> this.manifests.put(name, new TableManifest(table.table(), List.of())));
    for (TableManifest manifest : manifests.values()) {
      NamedStoredJoin.allOf(manifest.table())
          .filter(stored -> manifest.layouts().containsKey(stored.layout().name()))
          .forEach(
              stored ->
                  storedJoins.put(
                      stored.storedName(),
                      manifest.part(new TablePart.InLayout(stored.layout().name()))));
    }
    this.topologies = topologies;
    this.topology = topologies.get();
    findUsable();
    changedWorkers.clear();
  }

  @Override
  public ClusterTopology topology() {
    return topology;
  }

  @Override
  public TableManifest manifest(String table) {
    return Objects.requireNonNull(
        storedJoins.getOrDefault(table, manifests.get(table)),
        () -> "table " + table + " is not pinned");
  }

  /** The pinned tables, without their lists of files. */
  public TableLookup tables() {
    return TableLookup.of(manifests.values().stream().map(TableManifest::table).toList());
  }

  @Override
  public ExternalTable external(String table) {
    return Objects.requireNonNull(external.tables().get(table), () -> table + " was not opened");
  }

  @Override
  public List<ExternalFile> externalFiles(Scan scan) {
    return externalFiles.computeIfAbsent(scan, external(scan.table())::files);
  }

  /** Present if the plan's write goes outside the cluster. */
  public Optional<ExternalSink> externalSink() {
    return external.sink();
  }

  @Override
  public ColocationGroup group() {
    return group;
  }

  @Override
  public OptionalLong mirrorAffinity() {
    return mirrorAffinity;
  }

  public void setMirrorAffinity(OptionalLong affinity) {
    mirrorAffinity = affinity;
  }

  @Override
  public Collection<TableManifest> manifests() {
    return manifests.values();
  }

  @Override
  public boolean isUsable(WorkerId worker) {
    return usable.contains(worker);
  }

  @Override
  public boolean takesTasks(WorkerId worker) {
    return isUsable(worker) && workers.standingOf(worker) == Standing.ACTIVE;
  }

  /** Whether a worker is usable and not silent, so that its outputs can be read now. */
  boolean answers(WorkerId worker) {
    return isUsable(worker) && !isSilent(worker);
  }

  boolean isSilent(WorkerId worker) {
    return workers.standingOf(worker) == Standing.SILENT;
  }

  boolean isCordoned(WorkerId worker) {
    return workers.standingOf(worker) == Standing.CORDONED;
  }

  AttemptWorkers workers() {
    return workers;
  }

  /** From now on, {@link #refresh} also reads the workers' health. */
  void follow(ClusterLoad load) {
    health = load;
    refresh();
  }

  /** Only workers that have outputs are followed for this. */
  boolean isLagging(WorkerId worker) {
    return lagging.contains(worker);
  }

  /** The workers that are up and not draining. */
  List<WorkerId> up() {
    return up;
  }

  /** Notes that a worker has made an output of this task, or a copy. */
  void noteOutput(TaskExecution run, WorkerId worker) {
    outputsOn.put(worker, run);
    noteChange(run);
  }

  /** The tasks of which the worker has, or once had, an output or a copy. */
  Set<TaskExecution> producersOn(WorkerId worker) {
    return outputsOn.get(worker);
  }

  /** Gives readers another output of a task in place of one on a lagging worker, if it has one. */
  boolean leaveLaggingWorker(TaskExecution run) {
    TaskOutput before = run.output();
    run.leaveLaggingWorker(this);
    if (run.output().equals(before)) {
      return false;
    }
    // What the readers fetch may now differ from what was planned.
    stages.values().forEach(StageExecution::markRetried);
    noteChange(run);
    return true;
  }

  void noteChange(TaskExecution run) {
    changedOutputs.add(run);
  }

  /** Takes the tasks whose outputs may have become readable or unreadable since the last call. */
  List<TaskExecution> takeChangedOutputs() {
    return drain(changedOutputs);
  }

  /** Takes the workers whose standing has changed since the last call. */
  List<WorkerId> takeChangedWorkers() {
    return drain(changedWorkers);
  }

  boolean hasChangedWorkers() {
    return !changedWorkers.isEmpty();
  }

  /** Clearing a set would take time for all that it has ever held. */
  private static <T> List<T> drain(SequencedSet<T> set) {
    List<T> all = new ArrayList<>(set.size());
    while (!set.isEmpty()) {
      all.add(set.removeFirst());
    }
    return all;
  }

  private void noteChange(WorkerId worker) {
    changedWorkers.add(worker);
    changedOutputs.addAll(outputsOn.get(worker));
  }

  @Override
  public List<WorkerId> holdersOf(DataFile file) {
    return laterHolders.allOf(file);
  }

  @Override
  public boolean holds(WorkerId worker, DataFile file) {
    return isUsable(worker)
        && holdersOf(file).contains(worker)
        && (damaged.isEmpty() || !damaged.contains(new FileReplica(file.id(), worker)))
        && (file.deletionVector().isEmpty() || holds(worker, file.deletionVector().get()));
  }

  @Override
  public List<TaskOutput> taskOutputs(int stageId) {
    return stage(stageId).taskOutputs();
  }

  /** The outputs of each stage, with a forwarded copy wherever that serves the reader better. */
  IntFunction<List<TaskOutput>> outputsFor(WorkerId reader) {
    return stageId ->
        Lists.transform(
            stage(stageId).runs(),
            run ->
                run.copies().isEmpty()
                    ? run.output()
                    : run.outputFor(reader, this).orElseGet(run::output));
  }

  /** The tasks whose outputs an input reads. */
  List<TaskExecution> producersOf(AssignedInput input) {
    return switch (input) {
      case AssignedInput.AllSenders(int stageId) -> stage(stageId).runs();
      case AssignedInput.LocalOutputs(int stageId, List<Integer> outputs) ->
          Lists.transform(outputs, stage(stageId).runs()::get);
      case AssignedInput.AlignedOutputs(int stageId, List<Integer> outputs) ->
          Lists.transform(outputs, stage(stageId).runs()::get);
      case AssignedInput.SomeSenders(int stageId, List<Integer> outputs, boolean _) ->
          Lists.transform(outputs, stage(stageId).runs()::get);
      case AssignedInput.Files _, AssignedInput.External _, AssignedInput.GeneratedRange _ ->
          List.of();
    };
  }

  /** Adds the work of the job's previous attempt. */
  public void inherit(InheritedTasks tasks) {
    inherited = tasks;
  }

  InheritedTasks inherited() {
    return inherited;
  }

  /** The output counts as lost, though its worker is not. */
  void markDropped(WorkerId holder, int task) {
    List<TaskExecution> held =
        outputsOn.get(holder).stream().filter(run -> run.output().worker().equals(holder)).toList();
    // A reader asks for all of a stage's outputs at once, and they are dropped one after another.
    for (TaskExecution dropped : held) {
      if (dropped.output().task() == task) {
        for (TaskExecution run : held) {
          if (run.stage().equals(dropped.stage())) {
            run.loseOutputsOn(holder, this);
            noteChange(run);
          }
        }
        return;
      }
    }
  }

  BrokenLinks links() {
    return links;
  }

  public List<WorkerId> usableWorkers() {
    return topology.workers().keySet().stream().filter(this::isUsable).toList();
  }

  public StageExecution stage(int id) {
    return Objects.requireNonNull(stages.get(id), () -> "stage " + id + " has not run");
  }

  /** The replicas that tasks found missing or damaged, to be reported for repair. */
  public Set<FileReplica> damaged() {
    return Set.copyOf(damaged);
  }

  /** What the tasks that have reported so far received through exchanges. */
  public long shuffledBytes() {
    return stages.values().stream()
        .flatMap(stage -> stage.runs().stream())
        .filter(TaskExecution::isReported)
        .mapToLong(run -> run.report().counters().shuffledBytes())
        .sum();
  }

  public Collection<StageExecution> stages() {
    return stages.values();
  }

  void forgetStages() {
    stages.clear();
    outputsOn.clear();
  }

  void add(StageExecution stage) {
    stages.put(stage.id(), stage);
  }

  /**
   * Reads the latest topology and health. A worker that has died or restarted since has lost all
   * its task outputs, and one that has restarted is used again.
   */
  void refresh() {
    ClusterTopology latest = topologies.get();
    if (latest.version() != topology.version()) {
      for (RegisteredWorker was : topology.workers().values()) {
        if (was.serves() && !latest.servesSince(was.id(), was.incarnation())) {
          markLost(was.id());
        }
      }
      topology = latest;
      for (WorkerId worker : workers.allIn(Standing.LOST)) {
        if (topology.serves(worker) && workers.hasOutlivedLoss(worker, incarnationOf(worker))) {
          workers.set(worker, Standing.ACTIVE);
          links.forgetFailuresToReach(worker);
        }
      }
      findUsable();
    }
    for (WorkerId worker : usable) {
      Standing standing = standingByHealth(worker);
      if (standing == Standing.SILENT && !isSilent(worker)) {
        links.forgetFailuresToReach(worker);
      }
      if (standing != workers.standingOf(worker)) {
        workers.set(worker, standing);
        noteChange(worker);
      }
    }
    for (WorkerId worker : outputsOn.keySet()) {
      if (health.isLagging(worker) ? lagging.add(worker) : lagging.remove(worker)) {
        changedOutputs.addAll(outputsOn.get(worker));
      }
    }
    changedOutputs.forEach(run -> run.chooseOutput(this));
  }

  private Standing standingByHealth(WorkerId worker) {
    if (health.isSilent(worker)) {
      return Standing.SILENT;
    }
    return health.isCordoned(worker) ? Standing.CORDONED : Standing.ACTIVE;
  }

  /**
   * Asks where the pinned files are now, and forgets which replicas were damaged, since repair may
   * have replaced them. Returns whether that gives any task a new chance.
   */
  boolean relocateFiles() {
    boolean isNew = laterHolders.refresh() || !damaged.isEmpty();
    damaged.clear();
    refresh();
    return isNew;
  }

  private void findUsable() {
    Set<WorkerId> before = Set.copyOf(usable);
    up = topology.up().stream().map(RegisteredWorker::id).toList();
    usable.clear();
    topology.workers().values().stream()
        .filter(RegisteredWorker::serves)
        .map(RegisteredWorker::id)
        .forEach(usable::add);
    workers.allIn(Standing.LOST).forEach(usable::remove);
    if (!avoided.isEmpty()) {
      readmitNeededWorkers();
      usable.removeAll(avoided);
    }
    Sets.symmetricDifference(before, usable).stream().sorted().forEach(this::noteChange);
  }

  /** Stops avoiding the workers without which an input could not be read or an output copied. */
  private void readmitNeededWorkers() {
    long machines =
        topology.up().stream()
            .filter(worker -> usable.contains(worker.id()) && !avoided.contains(worker.id()))
            .map(worker -> worker.spec().machine())
            .distinct()
            .count();
    if (machines < Copyset.SAFE_COPIES) {
      avoided.clear();
    }
    for (TableManifest manifest : manifests.values()) {
      for (DataFile file : manifest.allFiles().toList()) {
        List<WorkerId> holders = file.holders().stream().filter(id -> holds(id, file)).toList();
        if (!holders.isEmpty() && avoided.containsAll(holders)) {
          avoided.remove(holders.getFirst());
        }
      }
    }
  }

  /** Leaves these workers out for as long as the attempt can do without them. */
  void avoid(List<WorkerId> doubtful) {
    if (!doubtful.isEmpty()) {
      doubtful.stream().limit(usable.size() / WORKERS_FOR_EACH_AVOIDED).forEach(avoided::add);
      findUsable();
    }
  }

  int coresOf(WorkerId worker) {
    return topology.worker(worker).map(it -> it.spec().cores()).orElse(1);
  }

  /** The worker's incarnation as this attempt last saw it, or -1 if it is unknown. */
  long incarnationOf(WorkerId worker) {
    return topology.worker(worker).map(RegisteredWorker::incarnation).orElse(-1L);
  }

  void markLost(WorkerId worker) {
    if (workers.standingOf(worker) == Standing.LOST) {
      return;
    }
    workers.lose(worker, incarnationOf(worker));
    links.forgetFailuresToReach(worker);
    findUsable();
    noteChange(worker);
    outputsOn.get(worker).forEach(run -> run.loseOutputsOn(worker, this));
  }

  void addReplica(FileReplica replica) {
    laterHolders.add(replica.file(), replica.worker());
  }

  void markDamaged(FileId file, WorkerId worker) {
    if (damaged.add(new FileReplica(file, worker)) && !avoided.isEmpty()) {
      findUsable();
    }
  }
}
