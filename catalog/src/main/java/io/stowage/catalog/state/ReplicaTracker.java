package io.stowage.catalog.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.stowage.catalog.job.JobAttempt;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.reply.GarbageFileList;
import io.stowage.catalog.reply.PendingUpgrade;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.request.ReplicaReport;
import io.stowage.catalog.schema.UnerasedCopyFinder.KeptFiles;
import io.stowage.catalog.table.TableMetadataStore;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.FileIdRange;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps each file's list of holders correct, and decides what workers may delete.
 *
 * <p>A dead file stays dead, so deleting it cannot race with anything. Deleting one replica of a
 * live file is harder, because repair may copy the file back to that worker while the order to
 * delete it is on its way. So such a replica is first <em>revoked</em>, and the worker cannot
 * become a holder of the file again until it confirms that the replica is gone.
 *
 * <p>Older readers may keep a revoked replica for long. If its file lacks a copy meanwhile, it is
 * <em>recalled</em>: its worker reads it, and it counts again if it is intact. Otherwise it goes at
 * once, so that repair can use that worker.
 */
final class ReplicaTracker {
  /**
   * When a worker has this many revoked replicas still to delete, no more of its surplus is
   * revoked.
   */
  private static final int MAX_REVOKED = 100_000;

  private static final int MAX_RECALLED = 10_000;

  /** A replica that was revoked when the catalog's sequence stood at {@code at}. */
  record RevokedReplica(WorkerId worker, FileId file, long at) {}

  /**
   * The files of the catalog as it was before a migration. The pinned versions are repaired and
   * moved. The files of all attempts up to {@code keptUpTo} stay too, since a member's saved log
   * may end in a commit that was never confirmed.
   *
   * @param lastObjectId no table with a higher id existed then
   * @param fromVersion the cluster version then, or 0 if a release before version 8 migrated it
   */
  record UpgradeBackup(List<Long> versions, long keptUpTo, long lastObjectId, int fromVersion) {}

  /** This class's state in a snapshot. */
  record Image(
      boolean suspended,
      List<RevokedReplica> revoked,
      Map<WorkerId, Long> lastDiscard,
      List<BackupPins.PinnedBackup> backups,
      long keptUpTo,
      Optional<UpgradeBackup> upgrade,
      long restoredUpTo) {
    static final Image EMPTY =
        new Image(false, List.of(), Map.of(), List.of(), 0, Optional.empty(), 0);
  }

  private final CatalogSequence sequence;
  private final NodeRegistry nodes;
  private final TableMetadataStore tables;
  private final SortedMap<Long, JobAttempt> liveAttempts;
  private final Map<WorkerId, Map<FileId, RevokedReplica>> revoked = new TreeMap<>();
  private final Map<WorkerId, Long> lastDiscard;
  private final BackupPins backups;
  private boolean suspended;

  /** The last attempt whose dead files are kept for a backup that could pin nothing, or 0. */
  private long keptUpTo;

  private Optional<UpgradeBackup> upgrade;

  /**
   * The last attempt whose files stay although the catalog may not know them, or 0. A restore of
   * either kind sets it, and it lasts until collection is resumed.
   */
  private long restoredUpTo;

  ReplicaTracker(
      Image image,
      CatalogSequence sequence,
      NodeRegistry nodes,
      TableMetadataStore tables,
      SortedMap<Long, JobAttempt> liveAttempts) {
    this.sequence = sequence;
    this.nodes = nodes;
    this.tables = tables;
    this.liveAttempts = liveAttempts;
    image.revoked().forEach(this::revoke);
    lastDiscard = new TreeMap<>(image.lastDiscard());
    backups = new BackupPins(image.backups(), tables);
    suspended = image.suspended();
    keptUpTo = image.keptUpTo();
    restoredUpTo = image.restoredUpTo();
    upgrade = image.upgrade();
    upgrade.ifPresent(kept -> tables.pinVersions(kept.versions()));
  }

  Image image() {
    return new Image(
        suspended,
        revoked.values().stream().flatMap(copies -> copies.values().stream()).toList(),
        new TreeMap<>(lastDiscard),
        backups.image(),
        keptUpTo,
        upgrade,
        restoredUpTo);
  }

  /** The operator's own backups stay as they are. */
  void keepFilesForUpgrade(long lastObjectId, int fromVersion) {
    var kept =
        new UpgradeBackup(tables.currentVersions(), sequence.last(), lastObjectId, fromVersion);
    tables.pinVersions(kept.versions());
    releaseFilesOfUpgrade();
    upgrade = Optional.of(kept);
  }

  List<BackupPins.PinnedBackup> backups() {
    return backups.image();
  }

  void noteCopyAt(String url, long backup, long takenAt) {
    backups.noteCopyAt(url, backup, takenAt);
  }

  /** All that keeps files which an erasure would have deleted. */
  List<KeptFiles> keptFiles() {
    return Streams.concat(
            backups().stream().map(BackupPins.PinnedBackup::keptFiles),
            upgrade.stream()
                .map(
                    kept ->
                        new KeptFiles(
                            "the files from before the upgrade",
                            Set.copyOf(kept.versions()),
                            kept.keptUpTo(),
                            kept.lastObjectId())),
            Stream.of(
                    new KeptFiles(
                        "the files that wait for catalog resume",
                        Set.of(),
                        restoredUpTo,
                        Long.MAX_VALUE))
                .filter(_ -> suspended))
        .toList();
  }

  /** Keeps the files that workers fetch from a backup whose catalog had reached this number. */
  void keepFilesForRestore(long lastNumber) {
    restoredUpTo = Math.max(restoredUpTo, lastNumber);
    if (nodes.clusterVersion() < SoftwareRelease.RESTORE_KEEPS_OWN_FILES_VERSION) {
      suspended = true;
      keptUpTo = 0;
    }
  }

  boolean keepsFilesForRestore() {
    return suspended || restoredUpTo > 0;
  }

  Optional<PendingUpgrade> pendingUpgrade() {
    return upgrade.map(kept -> new PendingUpgrade(kept.fromVersion(), kept.lastObjectId()));
  }

  void releaseFilesOfUpgrade() {
    upgrade.ifPresent(kept -> tables.unpinVersions(kept.versions()));
    upgrade = Optional.empty();
  }

  /**
   * Before cluster version 5, a backup keeps its files by suspending all collection. From now on
   * only the files that exist already stay, until that backup is released as any other is. The
   * suspension by a restore goes on.
   */
  void startPinningBackups() {
    if (suspended && restoredUpTo == 0) {
      suspended = false;
      keptUpTo = sequence.last();
    }
  }

  int apply(ReplicaCatalogCommand command, long now) {
    return switch (command) {
      case ReplicaCatalogCommand.AddReplicas(List<ReplicaReport> copies) ->
          add(validReports(copies));
      case ReplicaCatalogCommand.DropDamagedReplicas(List<ReplicaReport> copies) ->
          dropDamaged(validReports(copies));
      case ReplicaCatalogCommand.DropSurplusReplicas(List<ReplicaReport> copies) ->
          validReports(copies)
              .filter(each -> revokedOn(each.worker()).size() < MAX_REVOKED)
              .mapToInt(
                  each ->
                      drop(
                          each,
                          (file, others) -> isFullSet(file, reliable(file, others, each.asOf()))))
              .sum();
      case ReplicaCatalogCommand.ConfirmDiscarded(ReplicaReport replicaReport) ->
          confirmDiscarded(replicaReport);
      case ReplicaCatalogCommand.ReinstateReplicas(ReplicaReport intact) ->
          tables
              .replicas()
              .changeHolders(
                  endRevocations(intact), (_, holders) -> with(List.of(intact.worker()), holders))
              .size();
      case ReplicaCatalogCommand.PinBackup(long backup) -> backups.pin(backup, now);
      case ReplicaCatalogCommand.PinNamedBackup named -> backups.pin(named, now);
      case ReplicaCatalogCommand.NameBackup naming -> backups.name(naming);
      case ReplicaCatalogCommand.ReleaseNamedBackup(String name) -> backups.release(name);
      case ReplicaCatalogCommand.ReleaseBackups(OptionalLong before) -> {
        int released = backups.release(before);
        keptUpTo = 0;
        yield released;
      }
      case ReplicaCatalogCommand.SuspendGarbageCollection(boolean suspend) -> {
        suspended = suspend;
        restoredUpTo = 0;
        keptUpTo = 0;
        yield 0;
      }
    };
  }

  /**
   * Within a range of ids, makes a worker the holder of exactly the live files on its disk, except
   * for revoked replicas.
   */
  void applyInventory(WorkerId worker, List<FileId> inventory, FileIdRange range) {
    Set<FileId> present = new HashSet<>(inventory);
    revokedOn(worker).keySet().removeIf(file -> range.contains(file) && !present.contains(file));
    present.removeIf(revokedOn(worker)::containsKey);
    tables.replicas().changeHolders(present, (_, holders) -> with(List.of(worker), holders));
    List<FileId> missing = tables.replicas().missingFrom(worker, present, range);
    tables.replicas().changeHolders(missing, (_, holders) -> without(worker, holders));
    if (missing.stream().anyMatch(tables.replicas()::isInSecondLayout)) {
      emptyLostLayouts();
    }
  }

  /** False while a restore, an upgrade or a backup without pins keeps even its dead files. */
  boolean collectsFilesOf(long attempt) {
    return !suspended
        && attempt > restoredUpTo
        && attempt > Math.max(keptUpTo, upgrade.map(UpgradeBackup::keptUpTo).orElse(0L));
  }

  Supplier<GarbageFileList> garbage(WorkerId worker, List<FileId> files, List<Long> suspects) {
    Map<FileId, RevokedReplica> barred = revokedOn(worker);
    Function<FileId, Optional<List<WorkerId>>> holdersOf = tables.replicas().holdersOf(files);
    List<FileId> mortal =
        files.stream()
            .filter(
                file ->
                    collectsFilesOf(file.attempt())
                        && sequence.hasIssued(file.attempt())
                        && !liveAttempts.containsKey(file.attempt()))
            .toList();
    List<FileId> unbarred = files.stream().filter(file -> !barred.containsKey(file)).toList();
    Map<String, Long> oldestReader = new HashMap<>();
    if (!barred.isEmpty()) {
      liveAttempts
          .values()
          .forEach(
              attempt ->
                  attempt
                      .inputs()
                      .forEach(input -> oldestReader.putIfAbsent(input.key(), attempt.number())));
    }
    Map<Boolean, List<RevokedReplica>> byNeed =
        barred.values().stream().collect(Collectors.partitioningBy(this::isNeeded));
    List<DataFile> recalled =
        tables
            .replicas()
            .filesForCopying(
                requireNonNull(byNeed.get(true)).stream()
                    .limit(MAX_RECALLED)
                    .map(RevokedReplica::file)
                    .toList());
    // An attempt that began before a replica was revoked may still be sent to read it.
    Stream<FileId> unread =
        requireNonNull(byNeed.get(false)).stream()
            .filter(
                copy ->
                    tables
                        .replicas()
                        .tablesOf(copy.file())
                        .noneMatch(
                            table -> oldestReader.getOrDefault(table, Long.MAX_VALUE) < copy.at()))
            .map(RevokedReplica::file);
    List<FileId> expendable =
        Stream.concat(recalled.stream().map(DataFile::id), unread)
            .filter(this::mayLoseRevokedReplica)
            .limit(MAX_REVOKED)
            .toList();
    long asOf = sequence.last();
    List<Long> hinted = suspended ? List.of() : suspects;
    List<Long> digests = tables.replicas().replicaDigests(worker);
    return () ->
        new GarbageFileList(
            asOf,
            mortal.stream().filter(file -> holdersOf.apply(file).isEmpty()).toList(),
            expendable,
            recalled,
            unbarred.stream().filter(file -> isUnlisted(worker, holdersOf.apply(file))).toList(),
            hinted,
            digests);
  }

  /**
   * Whether a revoked replica would add a machine to a live file that has too few. A worker that
   * stays is needed in place of one that is leaving.
   */
  private boolean isNeeded(RevokedReplica copy) {
    Optional<List<WorkerId>> holders = tables.replicas().holders(copy.file());
    if (holders.isEmpty() || !nodes.topology().serves(copy.worker())) {
      return false;
    }
    RegisteredWorker worker = nodes.worker(copy.worker());
    List<WorkerId> lasting =
        reliable(copy.file(), holders.get(), Long.MAX_VALUE).stream()
            .filter(holder -> worker.leaving() || !nodes.worker(holder).leaving())
            .toList();
    return !isFullSet(copy.file(), lasting)
        && !nodes.topology().liveMachines(lasting).contains(worker.spec().machine());
  }

  /**
   * While no holder of a live file serves, its revoked replica may be the last. Otherwise that goes
   * even if collection is suspended, or repair could never use its worker again.
   */
  private boolean mayLoseRevokedReplica(FileId file) {
    return tables
        .replicas()
        .holders(file)
        .map(holders -> holders.stream().anyMatch(nodes.topology()::serves))
        .orElse(!suspended);
  }

  /**
   * Returns a test of whether a worker has yet to discard its replica of a file. It is a snapshot,
   * and safe to use without the lock.
   */
  BiPredicate<WorkerId, FileId> barred() {
    Map<WorkerId, Set<FileId>> files = new HashMap<>();
    revoked.forEach((worker, copies) -> files.put(worker, Set.copyOf(copies.keySet())));
    return (worker, file) -> files.getOrDefault(worker, Set.of()).contains(file);
  }

  Map<WorkerId, Long> revokedCounts() {
    Map<WorkerId, Long> counts = new TreeMap<>();
    revoked.forEach((worker, copies) -> counts.put(worker, (long) copies.size()));
    counts.values().removeIf(count -> count == 0);
    return counts;
  }

  private Stream<ReplicaReport> validReports(List<ReplicaReport> reports) {
    return reports.stream()
        .filter(
            report ->
                isCurrent(report)
                    && report.asOf() >= lastDiscard.getOrDefault(report.worker(), 0L));
  }

  private boolean isCurrent(ReplicaReport report) {
    return nodes
        .find(report.worker())
        .filter(worker -> worker.serves() && worker.incarnation() == report.incarnation())
        .isPresent();
  }

  /**
   * Adds the replicas of all reports in one step, because a table's lists of holders are copied
   * whenever any of them changes.
   */
  private int add(Stream<ReplicaReport> reports) {
    Map<FileId, Set<WorkerId>> gains = new HashMap<>();
    reports.forEach(
        report -> {
          Map<FileId, RevokedReplica> barred = revokedOn(report.worker());
          for (FileId file : report.files()) {
            if (!barred.containsKey(file)
                && isUnlisted(report.worker(), tables.replicas().holders(file))) {
              gains.computeIfAbsent(file, _ -> new LinkedHashSet<>()).add(report.worker());
            }
          }
        });
    tables
        .replicas()
        .changeHolders(
            gains.keySet(), (file, holders) -> with(gains.getOrDefault(file, Set.of()), holders));
    return gains.values().stream().mapToInt(Set::size).sum();
  }

  private static boolean isUnlisted(WorkerId worker, Optional<List<WorkerId>> holders) {
    return holders.isPresent() && !holders.get().contains(worker);
  }

  private int drop(ReplicaReport replicaReport, BiPredicate<FileId, List<WorkerId>> suffice) {
    List<FileId> dropped =
        tables
            .replicas()
            .changeHolders(
                replicaReport.files(),
                (file, holders) -> {
                  List<WorkerId> others = without(replicaReport.worker(), holders);
                  return suffice.test(file, others) ? others : holders;
                });
    if (!dropped.isEmpty()) {
      long at = sequence.next();
      dropped.forEach(file -> revoke(new RevokedReplica(replicaReport.worker(), file, at)));
    }
    return dropped.size();
  }

  private int dropDamaged(Stream<ReplicaReport> reports) {
    int dropped = 0;
    for (ReplicaReport each : reports.toList()) {
      if (each.intactNowhere()) {
        each.files().forEach(file -> tables.derivedData().endRecipesOf(file, sequence::next));
      } else {
        dropped += drop(each, (file, others) -> canDoWithout(each, file, others));
      }
    }
    if (dropped > 0) {
      emptyLostLayouts();
    }
    return dropped;
  }

  /**
   * A damaged replica of a table's file is kept unless another holder serves. An absent holder may
   * never return, and a replica that was unreadable once may be readable later. The holder that was
   * read may have been given up itself, by another report, and then the rest may all be damaged. A
   * second layout can simply be built again.
   */
  private boolean canDoWithout(ReplicaReport damaged, FileId file, List<WorkerId> others) {
    return others.stream()
            .filter(other -> damaged.intactOn().map(other::equals).orElse(true))
            .anyMatch(nodes.topology()::serves)
        || tables.replicas().isInSecondLayout(file);
  }

  /** Empties the second layouts that have a file on no worker that serves or is waited for. */
  void emptyLostLayouts() {
    ClusterTopology topology = nodes.topology();
    Set<WorkerId> placed = topology.placement().members();
    tables
        .derivedData()
        .emptyLostLayouts(
            worker -> topology.serves(worker) || placed.contains(worker), sequence::next);
  }

  /**
   * The holders that a surplus replica may be given up for. They can read the file, which takes its
   * deletion vectors too, and have not restarted since their replicas were verified.
   */
  private List<WorkerId> reliable(FileId file, List<WorkerId> holders, long verifiedAt) {
    if (nodes.clusterVersion() < SoftwareRelease.SAFE_REPAIR_VERSION) {
      return holders;
    }
    List<WorkerId> reliable = new ArrayList<>(holders);
    reliable.removeIf(holder -> nodes.worker(holder).incarnation() > verifiedAt);
    tables
        .replicas()
        .deletionVectorsOf(file)
        .map(vector -> tables.replicas().holders(vector).orElseThrow())
        .filter(ofVector -> ofVector.stream().anyMatch(nodes.topology()::serves))
        .forEach(reliable::retainAll);
    return reliable;
  }

  private boolean isFullSet(FileId file, List<WorkerId> holders) {
    ClusterTopology topology = nodes.topology();
    int width =
        topology.placement().homes().stream()
            .findFirst()
            .map(home -> home.members().size())
            .orElse(Copyset.COPIES);
    int wanted =
        tables.replicas().isInSecondLayout(file)
            ? Copyset.SAFE_COPIES
            : Math.max(Copyset.SAFE_COPIES, width);
    return topology.liveMachines(holders).size() >= wanted;
  }

  private int confirmDiscarded(ReplicaReport discarded) {
    int confirmed = endRevocations(discarded).size();
    if (confirmed > 0) {
      lastDiscard.put(discarded.worker(), sequence.next());
    }
    return confirmed;
  }

  /** Returns those of the files that were revoked when the worker got its verdict. */
  private List<FileId> endRevocations(ReplicaReport report) {
    List<FileId> ended = new ArrayList<>();
    Map<FileId, RevokedReplica> pending = revokedOn(report.worker());
    for (FileId file : isCurrent(report) ? report.files() : List.<FileId>of()) {
      RevokedReplica copy = pending.get(file);
      if (copy != null && copy.at() <= report.asOf()) {
        pending.remove(file);
        ended.add(file);
      }
    }
    return ended;
  }

  private void revoke(RevokedReplica copy) {
    revoked.computeIfAbsent(copy.worker(), _ -> new LinkedHashMap<>()).put(copy.file(), copy);
  }

  private Map<FileId, RevokedReplica> revokedOn(WorkerId worker) {
    return revoked.getOrDefault(worker, new HashMap<>());
  }

  private static List<WorkerId> with(Collection<WorkerId> workers, List<WorkerId> holders) {
    return holders.containsAll(workers)
        ? holders
        : Stream.concat(holders.stream(), workers.stream()).distinct().toList();
  }

  private static List<WorkerId> without(WorkerId worker, List<WorkerId> holders) {
    return holders.stream().filter(holder -> !holder.equals(worker)).toList();
  }
}
