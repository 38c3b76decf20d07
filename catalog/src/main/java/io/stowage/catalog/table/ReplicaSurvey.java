package io.stowage.catalog.table;

import com.google.common.collect.Sets;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.reply.ReplicaRepairList;
import io.stowage.catalog.table.ReplicaRepairFinder.RankedRepair;
import io.stowage.catalog.table.ReplicaRepairFinder.Urgency;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Lists the repairs that are due, at a cost that follows what has changed. For one thread at a
 * time.
 *
 * <p>It remembers each table's unsettled files. After a change of the topology it examines only
 * those, and the files of the workers that have changed, which the index by worker names. A new
 * leader knows nothing yet. It starts with the absent workers' files, and gets through the others a
 * part at a time: tables that lack copies, the newest, and those that have waited longest.
 */
public final class ReplicaSurvey {
  /** About half a second's work. */
  static final int NEW_FILES_PER_CALL = 150_000;

  private static final Urgency HEALTHY = new Urgency(Integer.MAX_VALUE, Long.MAX_VALUE);

  /** What is known of one table. */
  private static final class SurveyedTable {
    final String key;

    /**
     * Until it is first complete, the fewest of the attempts that wrote its own files. A second
     * layout that lacks a copy counts like one missing copy of those.
     */
    int fewestHolders;

    TableVersionSet files;
    long topologyVersion;

    /** Whether every file has been examined in the role that it has now. */
    boolean complete;

    /** When it was last completed, or else first seen. */
    long lastTurn;

    List<Integer> mirrors = List.of();
    Map<Long, BitSet> unsettled = Map.of();
    Urgency urgency = HEALTHY;
    Set<WorkerId> queues = Set.of();
    Map<WorkerId, Long> surplusBytes = Map.of();
    int repairs;

    SurveyedTable(String key, TableVersionSet files, long turn) {
      this.key = key;
      this.lastTurn = turn;
      this.files = files;
      int own = fewestHoldersOf(files.versions().stream().map(TableVersion::ownFiles));
      int any = fewestHoldersOf(files.versions().stream().flatMap(TableVersion::allFiles));
      fewestHolders =
          any < Copyset.SAFE_COPIES && own == Copyset.COPIES ? Copyset.SAFE_COPIES : own;
    }

    private int fewestHoldersOf(Stream<StoredFileSet> sets) {
      return sets.flatMap(set -> set.positions().keySet().stream())
          .mapToInt(attempt -> files.group(attempt).holderLists().fewestHolders())
          .reduce(Copyset.COPIES, Math::min);
    }
  }

  private final Map<String, SurveyedTable> tables = new LinkedHashMap<>();
  private final TopologyChangeTracker changes;
  private final KeptFileSurvey keptFiles = new KeptFileSurvey();
  private ReplicaRepairFinder finder;
  private long turns;
  private Set<Long> contested = Set.of();

  public ReplicaSurvey(ClusterTopology topology) {
    finder = new ReplicaRepairFinder(topology);
    changes = new TopologyChangeTracker(finder);
  }

  /**
   * Returns up to {@code limit} repairs, the files with the fewest replicas first. If there are
   * more, every worker that is to receive files gets an equal part of the list, so that no link
   * idles.
   */
  public List<ReplicaRepairList.FileRepair> find(
      ClusterTopology topology, SurveyedFiles surveyed, int limit, RepairObstacles obstacles) {
    catchUp(topology, surveyed);
    return limit == 0 ? List.of() : mostUrgent(limit, obstacles);
  }

  /** By worker, the size of the replicas that are due to be given up. */
  public Map<WorkerId, Long> surplusBytes(ClusterTopology topology, SurveyedFiles surveyed) {
    catchUp(topology, surveyed);
    Map<WorkerId, Long> sums = new TreeMap<>();
    for (SurveyedTable table : tables.values()) {
      table.surplusBytes.forEach((worker, bytes) -> sums.merge(worker, bytes, Long::sum));
    }
    return sums;
  }

  private void catchUp(ClusterTopology topology, SurveyedFiles surveyed) {
    if (topology.version() != finder.topology().version()) {
      var next = new ReplicaRepairFinder(topology);
      changes.advance(finder, next);
      finder = next;
    }
    noteContested(surveyed.contestedAttempts);
    Map<String, TableVersionSet> versionSets = surveyed.versionSets;
    versionSets.putAll(keptFiles.find(surveyed, finder, changes));
    versionSets.forEach(
        (key, files) ->
            update(
                tables.computeIfAbsent(key, _ -> new SurveyedTable(key, files, turns++)), files));
    if (tables.size() > versionSets.size()) {
      tables.keySet().retainAll(versionSets.keySet());
    }
    completeSome();
  }

  private void noteContested(Set<Long> attempts) {
    Set<Long> changed = Set.copyOf(Sets.symmetricDifference(contested, attempts));
    contested = attempts;
    finder.setContested(attempts);
    if (!changed.isEmpty()) {
      tables
          .values()
          .forEach(
              table ->
                  table.complete &= Collections.disjoint(changed, table.files.groups().keySet()));
    }
  }

  /** Examines the files that may have been unsettled since the table was last seen. */
  private void update(SurveyedTable table, TableVersionSet files) {
    long seen = table.topologyVersion;
    TableVersionSet before = table.files;
    if (seen == finder.topology().version() && files.equals(before)) {
      return;
    }
    table.topologyVersion = finder.topology().version();
    table.files = files;
    List<Integer> mirrors = MirrorsOfTable.shiftsOf(files, finder.topology());
    table.complete &= mirrors.equals(table.mirrors);
    table.mirrors = mirrors;
    Optional<StoredFileSet> reassigned = filesInOtherRoles(before, files);
    table.complete &=
        reassigned.isPresent()
            && !(changes.placedChangedSince(seen)
                && ReplicaRepairFinder.hasLayout(files, TablePartitioning.Replicated.class));

    Map<Long, BitSet> inOtherRoles = reassigned.orElse(StoredFileSet.EMPTY).positions();
    SortedMap<Long, BitSet> suspects = new TreeMap<>();
    for (AttemptFileGroup group : files.groups().values()) {
      BitSet positions = group.holderLists().positionsOf(changes.workersChangedSince(seen));
      positions.or(table.unsettled.getOrDefault(group.attempt, positions));
      positions.or(inOtherRoles.getOrDefault(group.attempt, positions));
      AttemptFileGroup earlier = before.groups().getOrDefault(group.attempt, group);
      if (!earlier.equals(group)) {
        positions.or(group.holderLists().changedSince(earlier.holderLists()));
      }
      if (!positions.isEmpty()) {
        suspects.put(group.attempt, positions);
      }
    }
    if (!suspects.isEmpty() || !table.unsettled.isEmpty()) {
      examine(
          table,
          ReplicaRepairFinder.hasLinkedFiles(files) ? allOf(files) : new StoredFileSet(suspects));
    }
  }

  /**
   * The files that new versions of a table may want on other workers. A file that stays current in
   * the same layout belongs where it did. Empty if that is not so for most of them, and the whole
   * table must wait for its turn.
   */
  private static Optional<StoredFileSet> filesInOtherRoles(
      TableVersionSet before, TableVersionSet after) {
    if (after.versions().equals(before.versions())) {
      return Optional.of(StoredFileSet.EMPTY);
    }
    if (before.current().isEmpty()
        || after.current().isEmpty()
        || ReplicaRepairFinder.hasLinkedFiles(before)
        || ReplicaRepairFinder.hasLinkedFiles(after)) {
      return Optional.empty();
    }
    TableVersion old = before.current().get();
    TableVersion next = after.current().get();
    if (!next.table().layout().equals(old.table().layout())) {
      return Optional.empty();
    }
    StoredFileSet staying = next.files().among(old.files());
    StoredFileSet others =
        after.versions().stream()
            .flatMap(TableVersion::allFiles)
            .map(files -> files.minus(staying))
            .reduce(StoredFileSet.EMPTY, StoredFileSet::plus);
    return Optional.of(others).filter(_ -> others.size() <= staying.size());
  }

  private void completeSome() {
    completeInOrderOf(
        Comparator.<SurveyedTable>comparingInt(table -> table.fewestHolders)
            .thenComparingLong(table -> -table.files.versions().getFirst().number()));
    // Otherwise a large table that keeps changing would use up every call.
    completeInOrderOf(Comparator.comparingLong(table -> table.lastTurn));
  }

  private void completeInOrderOf(Comparator<SurveyedTable> order) {
    Iterator<SurveyedTable> incomplete =
        tables.values().stream().filter(table -> !table.complete).sorted(order).iterator();
    for (long room = NEW_FILES_PER_CALL / 2; room > 0 && incomplete.hasNext(); ) {
      SurveyedTable table = incomplete.next();
      examine(table, allOf(table.files));
      table.complete = true;
      table.fewestHolders = Copyset.COPIES;
      table.lastTurn = turns++;
      room -= MetadataSize.sum(table.files.groups().values(), AttemptFileGroup::size);
    }
  }

  static StoredFileSet allOf(TableVersionSet files) {
    SortedMap<Long, BitSet> all = new TreeMap<>();
    files
        .groups()
        .forEach(
            (attempt, group) ->
                all.computeIfAbsent(attempt, _ -> new BitSet()).set(0, group.size()));
    return new StoredFileSet(all);
  }

  private void examine(SurveyedTable table, StoredFileSet chosen) {
    var findings = finder.examine(table.key, table.files, chosen, RepairObstacles.NONE);
    table.unsettled = Map.copyOf(findings.unsettled());
    table.repairs = findings.repairs().size();
    Map<WorkerId, Long> surplus = new HashMap<>();
    for (RankedRepair ranked : findings.repairs()) {
      long size = ranked.repair().file().size();
      ranked.repair().surplus().forEach(worker -> surplus.merge(worker, size, Long::sum));
    }
    table.surplusBytes = Map.copyOf(surplus);
    table.urgency =
        findings.repairs().stream()
            .map(RankedRepair::urgency)
            .min(Comparator.naturalOrder())
            .orElse(HEALTHY);
    table.queues =
        findings.repairs().stream()
            .map(ReplicaSurvey::queueOf)
            .collect(Collectors.toUnmodifiableSet());
  }

  private List<ReplicaRepairList.FileRepair> mostUrgent(int limit, RepairObstacles obstacles) {
    List<SurveyedTable> due =
        tables.values().stream()
            .filter(table -> table.repairs > 0)
            .sorted(
                Comparator.<SurveyedTable, Urgency>comparing(table -> table.urgency)
                    .thenComparing(table -> table.key))
            .toList();
    Set<WorkerId> workers = new HashSet<>();
    due.forEach(table -> workers.addAll(table.queues));
    int share =
        MetadataSize.sum(due, table -> table.repairs) <= limit
            ? limit
            : Math.max(1, limit / workers.size());

    Map<WorkerId, List<RankedRepair>> queues = new LinkedHashMap<>();
    // A transaction's copy of a table has the same files as the table.
    Set<FileId> seen = new HashSet<>();
    for (SurveyedTable table : due) {
      if (!mayAddTo(queues, share, table)) {
        continue;
      }
      var unsettled = new StoredFileSet(new TreeMap<>(table.unsettled));
      finder.examine(table.key, table.files, unsettled, obstacles).repairs().stream()
          .filter(ranked -> seen.add(ranked.repair().file().id()))
          .forEach(
              ranked ->
                  enqueue(
                      queues.computeIfAbsent(queueOf(ranked), _ -> new ArrayList<>()),
                      ranked,
                      share));
    }
    return queues.values().stream()
        .flatMap(List::stream)
        .sorted(
            Comparator.comparing(RankedRepair::urgency)
                .thenComparing(ranked -> ranked.repair().file().id()))
        .limit(limit)
        .map(RankedRepair::repair)
        .toList();
  }

  /** Obstacles make nothing more urgent, so this holds whatever they are. */
  private static boolean mayAddTo(
      Map<WorkerId, List<RankedRepair>> queues, int share, SurveyedTable table) {
    for (WorkerId worker : table.queues) {
      List<RankedRepair> queue = queues.getOrDefault(worker, List.of());
      if (queue.size() < share || queue.getLast().urgency().compareTo(table.urgency) > 0) {
        return true;
      }
    }
    return false;
  }

  private static void enqueue(List<RankedRepair> queue, RankedRepair repair, int share) {
    int place = queue.size();
    while (place > 0 && queue.get(place - 1).urgency().compareTo(repair.urgency()) > 0) {
      place--;
    }
    queue.add(place, repair);
    if (queue.size() > share) {
      queue.removeLast();
    }
  }

  /** The worker that is to receive the file, or else to give it up. */
  private static WorkerId queueOf(RankedRepair ranked) {
    ReplicaRepairList.FileRepair repair = ranked.repair();
    return (repair.targets().isEmpty() ? repair.surplus() : repair.targets()).getFirst();
  }
}
