package io.stowage.catalog.table;

import com.google.common.collect.MapMaker;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.reply.ReplicaRepairList;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the files that have too few replicas, or are not on the workers of their copyset, under one
 * topology. It caches its result for each table, so asking again costs only as much as has changed.
 */
public final class ReplicaRepairFinder {
  private static final Urgency HEALTHY = new Urgency(Integer.MAX_VALUE, Long.MAX_VALUE);
  private static final int MOST_GOALS = 100_000;

  /**
   * The rank of a repair that all its targets have lately refused, or that no holder could read.
   */
  private static final int STUCK = Copyset.COPIES + 1;

  /**
   * Files with fewer copies come first, and among equals those that were written first. A deletion
   * vector has the urgency of its data file.
   */
  private record Urgency(int copies, long attempt) implements Comparable<Urgency> {

    @Override
    public int compareTo(Urgency other) {
      return copies == other.copies
          ? Long.compare(attempt, other.attempt)
          : Integer.compare(copies, other.copies);
    }
  }

  private record RankedRepair(Urgency urgency, ReplicaRepairList.FileRepair repair) {}

  /** A data file or a deletion vector, with its holders that serve. */
  private record StoredFile(AttemptFileGroup group, int index, List<WorkerId> sources) {
    boolean isKeptFrom(WorkerId worker, RepairObstacles obstacles) {
      return !sources.contains(worker) && obstacles.keepFrom(worker, group.id(index), sources);
    }
  }

  /** The goal of all files that have these holders and this home, while nothing is in the way. */
  private record UsualGoal(List<WorkerId> home, ReplicaGoal goal) {}

  /**
   * The files of a table, or of one of its second layouts.
   *
   * @param derived whether they could be built again from the table, so that two replicas suffice
   * @param current whether they are those of the table's current version
   */
  private record FilesToKeep(
      String key,
      String table,
      StoredFileSet files,
      Layout layout,
      boolean derived,
      boolean current) {}

  private final ClusterTopology topology;
  private final Set<WorkerId> placed;
  private final Map<WorkerId, Copyset> homesOfWorkers;
  private final Optional<List<WorkerId>> everyWorker;
  private final Map<List<?>, UsualGoal> goals = new ConcurrentHashMap<>();
  private final Map<List<WorkerId>, List<WorkerId>> servingHolders = new ConcurrentHashMap<>();
  private final Map<TableVersionSet, Urgency> urgencies = new MapMaker().weakKeys().makeMap();

  public ReplicaRepairFinder(ClusterTopology topology) {
    this.topology = topology;
    this.placed = topology.placement().members();
    this.homesOfWorkers = topology.placement().homesOfWorkers();
    this.everyWorker = Optional.of(List.copyOf(placed));
  }

  public long topologyVersion() {
    return topology.version();
  }

  /** Returns up to {@code limit} repairs, the files with the fewest replicas first. */
  public List<ReplicaRepairList.FileRepair> find(
      Map<String, TableVersionSet> versionSets, int limit, RepairObstacles obstacles) {
    record Ranked(String key, TableVersionSet versionSet, Urgency urgency) {}
    if (goals.size() > MOST_GOALS) {
      goals.clear();
      servingHolders.clear();
    }
    List<Ranked> unsettled =
        versionSets.entrySet().stream()
            .map(
                each ->
                    new Ranked(
                        each.getKey(),
                        each.getValue(),
                        greatestUrgency(each.getKey(), each.getValue())))
            .filter(ranked -> !ranked.urgency().equals(HEALTHY))
            .sorted(Comparator.comparing(Ranked::urgency))
            .toList();
    List<RankedRepair> found = new ArrayList<>();
    // A transaction's copy of a table has the same files as the table.
    Set<FileId> seen = new HashSet<>();
    for (Ranked next : unsettled) {
      if (found.size() == limit
          && (limit == 0 || found.getLast().urgency().compareTo(next.urgency()) <= 0)) {
        break;
      }
      repairs(next.key(), next.versionSet(), obstacles).stream()
          .filter(ranked -> seen.add(ranked.repair().file().id()))
          .forEach(found::add);
      found.sort(Comparator.comparing(RankedRepair::urgency));
      found.subList(Math.min(limit, found.size()), found.size()).clear();
    }
    return found.stream().map(RankedRepair::repair).toList();
  }

  /** Obstacles make nothing more urgent, so this holds whatever they are. */
  private Urgency greatestUrgency(String key, TableVersionSet versionSet) {
    return urgencies.computeIfAbsent(
        versionSet,
        _ ->
            repairs(key, versionSet, RepairObstacles.NONE).stream()
                .map(RankedRepair::urgency)
                .min(Comparator.naturalOrder())
                .orElse(HEALTHY));
  }

  /** A file of several versions belongs where the newest of them wants it. */
  private List<RankedRepair> repairs(
      String key, TableVersionSet versionSet, RepairObstacles obstacles) {
    List<RankedRepair> repairs = new ArrayList<>();
    List<TableVersion> newer = new ArrayList<>();
    boolean hasVectors =
        versionSet.versions().stream().anyMatch(version -> !version.deletionVectors().isEmpty());
    for (TableVersion version : versionSet.versions()) {
      for (FilesToKeep kept :
          filesToKeep(key, version, newer.isEmpty() && versionSet.current().isPresent())) {
        Map<List<?>, List<WorkerId>> holdersOfRuns = new HashMap<>();
        kept.files()
            .map(versionSet::group, this::storedFile)
            .filter(file -> !file.sources().isEmpty())
            .filter(
                file ->
                    newer.stream()
                        .noneMatch(other -> other.has(file.group().attempt, file.index())))
            .map(file -> hasVectors ? withVectors(versionSet, file) : List.of(file))
            .forEach(
                files ->
                    repairs.addAll(
                        repairs(
                            kept,
                            files,
                            holdersToFollow(kept, files.getFirst(), holdersOfRuns),
                            obstacles)));
      }
      newer.add(version);
    }
    return repairs;
  }

  private static List<FilesToKeep> filesToKeep(String key, TableVersion version, boolean current) {
    Table table = version.table();
    List<FilesToKeep> all = new ArrayList<>();
    all.add(new FilesToKeep(key, table.name(), version.files(), table.layout(), false, current));
    for (SecondLayout layout : table.secondLayouts()) {
      all.add(
          new FilesToKeep(
              key, table.name(), version.filesOf(layout).files(), layout.layout(), true, current));
    }
    return all;
  }

  private StoredFile storedFile(AttemptFileGroup group, int index) {
    return new StoredFile(
        group,
        index,
        servingHolders.computeIfAbsent(
            group.holders(index), holders -> holders.stream().filter(topology::serves).toList()));
  }

  /** A data file, and then those of its deletion vectors, in any version, that can be copied. */
  private List<StoredFile> withVectors(TableVersionSet versionSet, StoredFile file) {
    Stream<StoredFile> vectors =
        versionSet
            .deletionVectorsOf(file.group().id(file.index()))
            .map(
                vector -> {
                  AttemptFileGroup group = versionSet.group(vector.attempt());
                  return storedFile(group, group.indexOf(vector));
                })
            .filter(vector -> !vector.sources().isEmpty());
    return Stream.concat(Stream.of(file), vectors).toList();
  }

  /**
   * The holders around which a file that may be anywhere is kept. What one task wrote into one
   * partition follows its first file, since only a worker that has it all can compact it.
   */
  private static List<WorkerId> holdersToFollow(
      FilesToKeep kept, StoredFile stored, Map<List<?>, List<WorkerId>> holdersOfRuns) {
    List<WorkerId> own = stored.group().holders(stored.index());
    if (!kept.current()
        || !(kept.layout().partitioning() instanceof TablePartitioning.Unpartitioned)) {
      return own;
    }
    DataFile file = stored.group().file(stored.index());
    return holdersOfRuns.computeIfAbsent(
        List.of(file.id().attempt(), file.id().task(), file.partition(), file.subpartition()),
        _ -> own);
  }

  /** The repairs of one data file and its deletion vectors. */
  private List<RankedRepair> repairs(
      FilesToKeep kept, List<StoredFile> files, List<WorkerId> holders, RepairObstacles obstacles) {
    Predicate<WorkerId> refuses =
        worker -> files.stream().anyMatch(file -> file.isKeptFrom(worker, obstacles));
    UsualGoal usual = usualGoal(kept, files, holders);
    ReplicaGoal goal =
        usual.goal().reached() || usual.goal().wanted().stream().noneMatch(refuses)
            ? usual.goal()
            : ReplicaGoal.of(topology, sourcesOf(files), usual.home(), refuses);
    List<RankedRepair> repairs = new ArrayList<>();
    for (StoredFile file : files) {
      if (goal.reached() && file.sources().size() == goal.wanted().size()) {
        continue;
      }
      FileId id = file.group().id(file.index());
      List<WorkerId> lacking =
          goal.wanted().stream()
              .filter(
                  worker ->
                      !file.sources().contains(worker) && !obstacles.barred().test(worker, id))
              .toList();
      List<WorkerId> willing = lacking.stream().filter(refuses.negate()).toList();
      List<WorkerId> surplus =
          file.sources().stream()
              .filter(source -> goal.reached() && !goal.wanted().contains(source))
              .toList();
      if (!lacking.isEmpty() || !surplus.isEmpty()) {
        boolean stuck = willing.isEmpty() && surplus.isEmpty();
        repairs.add(
            new RankedRepair(
                new Urgency(
                    stuck || obstacles.unreadable().contains(id)
                        ? STUCK
                        : Math.min(goal.copies(), Copyset.COPIES),
                    files.getFirst().group().attempt),
                new ReplicaRepairList.FileRepair(
                    kept.table(),
                    file.group().file(file.index()).forCopying().heldBy(file.sources()),
                    goal.copies(),
                    stuck ? lacking : willing,
                    surplus)));
      }
    }
    return repairs;
  }

  private static List<List<WorkerId>> sourcesOf(List<StoredFile> files) {
    return files.stream().map(StoredFile::sources).toList();
  }

  private UsualGoal usualGoal(FilesToKeep kept, List<StoredFile> files, List<WorkerId> holders) {
    StoredFile data = files.getFirst();
    List<List<WorkerId>> sources = sourcesOf(files);
    Optional<List<WorkerId>> declared =
        kept.current()
            ? home(kept.layout().partitioning(), data.group(), data.index())
            : Optional.empty();
    // A file of an old version stays where it is. It may be current under another name, and the
    // two must not pull it to and fro. So does one of a transaction, which may follow another file.
    boolean stays = !kept.current() || (StorageKeys.isPrivate(kept.key()) && declared.isEmpty());
    return goals.computeIfAbsent(
        List.of(holders, sources, declared, kept.derived(), stays),
        _ -> {
          List<WorkerId> copyset = declared.orElseGet(() -> homeAround(holders));
          Stream<WorkerId> staying =
              data.sources().stream().filter(source -> stays && placed.contains(source));
          List<WorkerId> home =
              Stream.concat(
                      (kept.derived() ? firstTwoThatServe(copyset) : copyset).stream(), staying)
                  .distinct()
                  .toList();
          return new UsualGoal(home, ReplicaGoal.of(topology, sources, home, _ -> false));
        });
  }

  /** These are the members of a copyset that tasks are sent to. */
  private List<WorkerId> firstTwoThatServe(List<WorkerId> copyset) {
    return copyset.stream().filter(topology::serves).limit(Copyset.SAFE_COPIES).toList();
  }

  /** Returns the workers that should hold the file, or empty if it may be anywhere. */
  private Optional<List<WorkerId>> home(
      TablePartitioning partitioning, AttemptFileGroup group, int index) {
    return switch (partitioning) {
      case TablePartitioning.Partitioned(var _, var _, Scheme slices)
          when topology.placement().appliesTo(slices) -> {
        int slice = group.file(index).interval().from().map(slices::partitionOf).orElse(0);
        yield Optional.of(topology.placement().homeOfSlice(slices, slice).members());
      }
      case TablePartitioning.Partitioned _, TablePartitioning.Unpartitioned _ -> Optional.empty();
      case TablePartitioning.Replicated _ -> everyWorker;
    };
  }

  /**
   * Chooses a copyset for a file that may be anywhere: those of its holders that are in the
   * placement, filled up from the copyset of the first.
   */
  private List<WorkerId> homeAround(List<WorkerId> holders) {
    List<WorkerId> staying =
        holders.stream()
            .filter(placed::contains)
            .sorted(Comparator.comparing(holder -> !topology.serves(holder)))
            .toList();
    Stream<WorkerId> partners =
        staying.stream()
            .limit(1)
            .flatMap(first -> Stream.ofNullable(homesOfWorkers.get(first)))
            .flatMap(home -> home.members().stream());
    Set<String> machines = new HashSet<>();
    List<WorkerId> home = new ArrayList<>();
    Stream.concat(staying.stream(), partners)
        .forEach(
            worker -> {
              if (home.size() < Copyset.COPIES
                  && machines.add(topology.worker(worker).orElseThrow().spec().machine())) {
                home.add(worker);
              }
            });
    home.addAll(topology.spares(home, Copyset.COPIES - home.size()));
    return home;
  }
}
