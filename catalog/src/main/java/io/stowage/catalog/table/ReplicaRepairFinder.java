package io.stowage.catalog.table;

import com.google.common.collect.Maps;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.placement.RackSpread;
import io.stowage.catalog.reply.ReplicaRepairList;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the files that have too few replicas, or are not on the workers of their copyset, under one
 * topology. The {@link ReplicaSurvey} tells it which files to examine.
 */
final class ReplicaRepairFinder {
  private static final int MOST_GOALS = 100_000;

  /**
   * The rank of a repair that all its targets have lately refused, or that no holder could read.
   */
  private static final int STUCK = Copyset.COPIES + 1;

  /**
   * Files with fewer copies come first, and among equals those that were written first. A deletion
   * vector has the urgency of its data file.
   */
  record Urgency(int copies, long attempt) implements Comparable<Urgency> {

    @Override
    public int compareTo(Urgency other) {
      return copies == other.copies
          ? Long.compare(attempt, other.attempt)
          : Integer.compare(copies, other.copies);
    }
  }

  record RankedRepair(Urgency urgency, ReplicaRepairList.FileRepair repair) {}

  /**
   * What an examination has found.
   *
   * @param unsettled for each attempt, the files that need a repair or are waiting for a worker.
   *     Any other file needs none until something happens to one of its holders, or to that
   *     holder's copysets.
   */
  record Findings(List<RankedRepair> repairs, Map<Long, BitSet> unsettled) {}

  /** A data file or a deletion vector, with its holders that serve. */
  private record StoredFile(AttemptFileGroup group, int index, List<WorkerId> sources) {
    boolean isKeptFrom(WorkerId worker, RepairObstacles obstacles) {
      return !sources.contains(worker) && obstacles.keepFrom(worker, group.id(index), sources);
    }
  }

  /** The goal of all files that have these holders and this home, while nothing is in the way. */
  private record UsualGoal(
      List<WorkerId> home, List<WorkerId> copysets, ReplicaGoal goal, boolean awaitsNobody) {}

  /**
   * The files of a table, or of one of its second layouts.
   *
   * @param derived whether they could be built again from the table, so that two replicas suffice
   * @param current whether they are those of the table's current version
   * @param shifts those of the {@linkplain GroupMirrors mirrors} on which they belong
   */
  private record FilesToKeep(
      String key,
      String table,
      StoredFileSet files,
      Layout layout,
      boolean derived,
      boolean current,
      List<Integer> shifts) {}

  private final ClusterTopology topology;
  private final RackSpread racks;
  private final Set<WorkerId> placed;
  private final Map<WorkerId, Copyset> homesOfWorkers;
  private final Optional<List<WorkerId>> everyWorker;
  private final Map<List<?>, UsualGoal> goals = new ConcurrentHashMap<>();
  private final Map<List<WorkerId>, List<WorkerId>> servingHolders = new ConcurrentHashMap<>();

  private Set<Long> contested = Set.of();

  ReplicaRepairFinder(ClusterTopology topology) {
    this.topology = topology;
    this.racks = new RackSpread(topology);
    this.placed = topology.placement().members();
    this.homesOfWorkers = topology.placement().homesOfWorkers();
    this.everyWorker = Optional.of(List.copyOf(placed));
  }

  ClusterTopology topology() {
    return topology;
  }

  RackSpread racks() {
    return racks;
  }

  /** The files of these attempts get a replica wherever a table wants one, and give none up. */
  void setContested(Set<Long> attempts) {
    contested = attempts;
  }

  Set<WorkerId> placed() {
    return placed;
  }

  /**
   * Examines the files of a table that are at the {@code chosen} positions of their groups. A file
   * of several versions belongs where the newest of them wants it.
   */
  Findings examine(
      String key, TableVersionSet versionSet, StoredFileSet chosen, RepairObstacles obstacles) {
    if (goals.size() > MOST_GOALS) {
      goals.clear();
      servingHolders.clear();
    }
    var findings = new Findings(new ArrayList<>(), new HashMap<>());
    List<TableVersion> newer = new ArrayList<>();
    boolean hasVectors = hasVectors(versionSet);
    List<Integer> shifts = MirrorsOfTable.shiftsOf(versionSet, topology);
    for (TableVersion version : versionSet.versions()) {
      for (FilesToKeep kept :
          filesToKeep(key, version, newer.isEmpty() && versionSet.current().isPresent(), shifts)) {
        Map<List<?>, List<WorkerId>> holdersOfRuns = holdersOfRuns(versionSet, kept, chosen);
        kept.files()
            .among(chosen)
            .map(versionSet::group, this::storedFile)
            .filter(file -> !file.sources().isEmpty())
            .filter(
                file ->
                    newer.stream()
                        .noneMatch(other -> other.has(file.group().attempt, file.index())))
            .forEach(
                file ->
                    examine(
                        kept,
                        hasVectors ? withVectors(versionSet, file) : List.of(file),
                        holdersOfRuns.isEmpty()
                            ? file.group().holders(file.index())
                            : Objects.requireNonNull(holdersOfRuns.get(runOf(file))),
                        obstacles,
                        findings));
      }
      newer.add(version);
    }
    return findings;
  }

  /** Whether a change of one file's holders can change where another belongs. */
  static boolean hasLinkedFiles(TableVersionSet versionSet) {
    return hasVectors(versionSet) || hasLayout(versionSet, TablePartitioning.Unpartitioned.class);
  }

  static boolean hasLayout(TableVersionSet versionSet, Class<? extends TablePartitioning> kind) {
    if (versionSet.current().isEmpty()) {
      return false;
    }
    Table table = versionSet.current().get().table();
    return kind.isInstance(table.layout().partitioning())
        || table.secondLayouts().stream()
            .anyMatch(second -> kind.isInstance(second.layout().partitioning()));
  }

  private static boolean hasVectors(TableVersionSet versionSet) {
    return versionSet.versions().stream().anyMatch(version -> !version.deletionVectors().isEmpty());
  }

  private static List<FilesToKeep> filesToKeep(
      String key, TableVersion version, boolean current, List<Integer> shifts) {
    Table table = version.table();
    List<FilesToKeep> all = new ArrayList<>();
    all.add(
        new FilesToKeep(
            key, table.name(), version.files(), table.layout(), false, current, shifts));
    for (SecondLayout layout : table.secondLayouts()) {
      all.add(
          new FilesToKeep(
              key,
              table.name(),
              version.filesOf(layout).files(),
              layout.layout(),
              true,
              current,
              shifts));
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
  private Map<List<?>, List<WorkerId>> holdersOfRuns(
      TableVersionSet versionSet, FilesToKeep kept, StoredFileSet chosen) {
    Map<List<?>, List<WorkerId>> holders = new HashMap<>();
    if (kept.current() && kept.layout().partitioning() instanceof TablePartitioning.Unpartitioned) {
      new StoredFileSet(
              Maps.filterKeys(
                  kept.files().positions(), attempt -> chosen.positions().containsKey(attempt)))
          .map(versionSet::group, this::storedFile)
          .filter(file -> !file.sources().isEmpty())
          .forEach(file -> holders.putIfAbsent(runOf(file), file.group().holders(file.index())));
    }
    return holders;
  }

  private static List<?> runOf(StoredFile stored) {
    DataFile file = stored.group().file(stored.index());
    return List.of(file.id().attempt(), file.id().task(), file.partition(), file.subpartition());
  }

  /** Examines one data file and its deletion vectors. */
  private void examine(
      FilesToKeep kept,
      List<StoredFile> files,
      List<WorkerId> holders,
      RepairObstacles obstacles,
      Findings findings) {
    Predicate<WorkerId> refuses =
        worker -> files.stream().anyMatch(file -> file.isKeptFrom(worker, obstacles));
    UsualGoal usual = usualGoal(kept, files, holders);
    ReplicaGoal goal =
        usual.goal().reached() || usual.goal().wanted().stream().noneMatch(refuses)
            ? usual.goal()
            : ReplicaGoal.of(racks, sourcesOf(files), usual.home(), usual.copysets(), refuses);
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
    findings.repairs().addAll(repairs);
    if (!repairs.isEmpty() || !usual.goal().reached() || !usual.awaitsNobody()) {
      findings
          .unsettled()
          .computeIfAbsent(files.getFirst().group().attempt, _ -> new BitSet())
          .set(files.getFirst().index());
    }
  }

  private static List<List<WorkerId>> sourcesOf(List<StoredFile> files) {
    return files.stream().map(StoredFile::sources).toList();
  }

  private UsualGoal usualGoal(FilesToKeep kept, List<StoredFile> files, List<WorkerId> holders) {
    StoredFile data = files.getFirst();
    List<List<WorkerId>> sources = sourcesOf(files);
    Optional<List<List<WorkerId>>> declared =
        kept.current() ? homes(kept, data.group(), data.index()) : Optional.empty();
    // A file of an old version stays where it is. It may be current under another name, and the
    // two must not pull it to and fro. So does one of a transaction, which may follow another file.
    boolean stays =
        !kept.current()
            || contested.contains(data.group().attempt)
            || (StorageKeys.isPrivate(kept.key()) && declared.isEmpty());
    return goals.computeIfAbsent(
        List.of(holders, sources, declared, kept.derived(), stays),
        _ -> {
          List<List<WorkerId>> copysets = declared.orElseGet(() -> List.of(homeAround(holders)));
          Stream<WorkerId> staying =
              data.sources().stream().filter(source -> stays && placed.contains(source));
          List<WorkerId> home =
              Stream.concat(
                      copysets.stream()
                          .flatMap(
                              copyset ->
                                  (kept.derived() ? firstTwoThatServe(copyset) : copyset).stream()),
                      staying)
                  .distinct()
                  .toList();
          List<WorkerId> members = copysets.stream().flatMap(List::stream).toList();
          return new UsualGoal(
              home,
              members,
              ReplicaGoal.of(racks, sources, home, members, _ -> false),
              copysets.stream()
                  .allMatch(
                      copyset ->
                          copyset.size() >= Copyset.COPIES
                              && copyset.stream().allMatch(topology::serves)));
        });
  }

  /** These are the members of a copyset that tasks are sent to. */
  private List<WorkerId> firstTwoThatServe(List<WorkerId> copyset) {
    return copyset.stream().filter(topology::serves).limit(Copyset.SAFE_COPIES).toList();
  }

  /**
   * Returns the copysets that should hold the file, or empty if it may be anywhere. A transaction
   * leaves the choice among mirrors to the published table, whose files it shares.
   */
  private Optional<List<List<WorkerId>>> homes(
      FilesToKeep kept, AttemptFileGroup group, int index) {
    return switch (kept.layout().partitioning()) {
      case TablePartitioning.Partitioned(var _, var _, Scheme slices)
          when topology.placement().appliesTo(slices)
              && (!StorageKeys.isPrivate(kept.key())
                  || topology.mirrorsOf(slices.group()).isEmpty()) -> {
        RoutingInterval rows = group.file(index).interval();
        yield Optional.of(
            kept.shifts().stream()
                .map(shift -> topology.placement().homeOfRows(slices, rows, shift).members())
                .toList());
      }
      case TablePartitioning.Partitioned _, TablePartitioning.Unpartitioned _ -> Optional.empty();
      case TablePartitioning.Replicated _ -> everyWorker.map(List::of);
    };
  }

  /**
   * Chooses a copyset for a file that may be anywhere: those of its holders that are in the
   * placement, filled up from the copyset of the first. If they are all in one rack, the last makes
   * way for the worker in a second, so that the file needs no fourth copy.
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
    List<WorkerId> candidates =
        Stream.concat(staying.stream(), partners)
            .filter(worker -> machines.add(topology.worker(worker).orElseThrow().spec().machine()))
            .toList();
    List<WorkerId> home = new ArrayList<>(candidates.stream().limit(Copyset.COPIES).toList());
    racks
        .secondRackFor(home, candidates, placed::contains)
        .ifPresent(other -> home.add(Math.min(home.size(), Copyset.COPIES - 1), other));
    home.addAll(topology.spares(home, Copyset.COPIES - home.size()));
    return home.stream().limit(Copyset.COPIES).toList();
  }
}
