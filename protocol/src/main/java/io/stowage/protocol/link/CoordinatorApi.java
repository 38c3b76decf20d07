package io.stowage.protocol.link;

import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileDigests;
import io.stowage.model.table.FileId;
import io.stowage.model.table.FileIdRange;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.origin.CatalogOrigin;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.version.SoftwareRelease;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The calls that workers and other coordinators make to a coordinator. Workers reach the catalog
 * only through these calls. They block, throw a {@link StowageException} if they are not answered,
 * and are all idempotent. Incarnations are numbered across the whole catalog, so a number alone
 * identifies one run of one node.
 */
public interface CoordinatorApi {
  /** How often a worker tells every coordinator that it is there. */
  Duration HEARTBEAT = Duration.ofSeconds(1);

  /**
   * The identity, location and resources that a worker registers with.
   *
   * @param token unique to one registration, and the same when that is sent again
   * @param origin the origin of the catalog that it has joined before, if any
   * @param kernel empty if an operator has named its machine
   * @param witnessed numbers that it has been given. A catalog that has not issued them stops.
   */
  record WorkerRegistration(
      WorkerId worker,
      NodeAddress address,
      String machine,
      String rack,
      int cores,
      long memory,
      String token,
      SoftwareRelease release,
      Optional<CatalogOrigin> origin,
      String kernel,
      List<Long> witnessed,
      int lostDisks) {}

  /** One incarnation of a worker, as numbered by the catalog of this origin. */
  record WorkerIncarnation(WorkerId worker, long incarnation, CatalogOrigin origin) {}

  /**
   * What a coordinator tells a worker about its own membership and that of other nodes.
   *
   * @param current false if it has been declared dead, and must register again
   * @param coordinator the incarnation that answered
   * @param coordinators all that are alive
   * @param deadWorkers the workers that have been declared dead, whose answers nobody should wait
   *     for
   * @param silentWorkers those whose heartbeats are overdue, and that may yet return
   * @param slowWorkers those that are so slow or unreliable that nothing should wait for them if
   *     another can do
   */
  record MembershipStatus(
      boolean current,
      long coordinator,
      List<NodeAddress> coordinators,
      List<WorkerId> deadWorkers,
      List<WorkerId> silentWorkers,
      List<WorkerId> slowWorkers) {}

  /**
   * The catalog's decision on which files a worker may delete.
   *
   * @param dead files that nothing will ever need again
   * @param revoked revoked replicas, whose deletion must be confirmed, quoting {@code asOf}
   * @param recalled revoked replicas of files that lack copies. One of these is deleted only if it
   *     is among {@code revoked} and has been read and found damaged.
   * @param suspects attempts whose files may have died since the last verdict
   * @param digests the {@link FileDigests} of the live files that the worker is listed for. They
   *     only say which files are worth asking about.
   * @param workers how many workers ask the same catalog
   */
  record DeletionVerdict(
      long asOf,
      List<FileId> dead,
      List<FileId> revoked,
      List<DataFile> recalled,
      List<Long> suspects,
      List<Long> digests,
      int workers) {
    public DeletionVerdict(
        long asOf, List<FileId> dead, List<FileId> revoked, List<Long> suspects) {
      this(asOf, dead, revoked, List.of(), suspects, new FileDigests().toList(), 1);
    }
  }

  /**
   * The incarnations of which a coordinator has heard nothing for so long that it takes them for
   * dead.
   */
  record SilentNodeReport(long coordinator, Set<Long> silent) {}

  /** Starts a new incarnation, which must report its inventory before it serves. */
  WorkerIncarnation register(WorkerRegistration registration);

  /**
   * Reports the files that are synced on the worker's disk. They must have been listed after it
   * registered. They may be reported range by range, in order.
   */
  MembershipStatus reportInventory(WorkerIncarnation member, FileIdRange range, List<FileId> files);

  /**
   * Reports that the worker is alive. It also confirms that the coordinators that it has {@code
   * reached} since its last heartbeat are alive.
   */
  MembershipStatus heartbeat(WorkerIncarnation member, List<Long> reached, WorkerLoad load);

  /**
   * Asks which of these files may be deleted. The worker must have them synced on its disk, because
   * it is recorded as a holder of any live file that it was not listed for.
   *
   * @param asOf from a verdict that came before the worker listed the files, or else its
   *     incarnation. If the request arrives so late that the worker has discarded files since, it
   *     is not recorded as a holder.
   * @param witnessed as in a {@link WorkerRegistration}
   */
  DeletionVerdict findGarbage(
      WorkerIncarnation member, long asOf, List<FileId> files, List<Long> witnessed);

  void confirmDiscarded(WorkerIncarnation member, long asOf, List<FileId> files);

  /** Reports the recalled replicas of the verdict {@code asOf} that are intact, and stay. */
  void reinstate(WorkerIncarnation member, long asOf, List<FileId> files);

  /**
   * Returns the nodes that this coordinator has not heard from. Another coordinator calls it before
   * it declares a node dead.
   */
  SilentNodeReport reportSilentNodes();
}
