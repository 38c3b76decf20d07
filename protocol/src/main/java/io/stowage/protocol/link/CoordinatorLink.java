package io.stowage.protocol.link;

import io.stowage.model.error.StowageException;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.origin.Origin;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.version.Release;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * What workers, and other coordinators, ask of a coordinator. It stands between workers and the
 * catalog. Calls block, throw a {@link StowageException} if unanswered, and may all be repeated.
 * Incarnations are numbered catalog-wide, so a number alone names one run of one node.
 */
public interface CoordinatorLink {
  /** How often a worker tells every coordinator that it is there. */
  Duration HEARTBEAT = Duration.ofSeconds(1);

  /**
   * What a worker says of itself.
   *
   * @param token unique to one registration, and the same when that is sent again
   * @param origin that of the catalog which it has joined before
   */
  record Registration(
      WorkerId worker,
      Address address,
      String machine,
      String rack,
      int cores,
      long memory,
      String token,
      Release release,
      Optional<Origin> origin) {}

  /** One incarnation of a worker, as numbered by the catalog of this origin. */
  record Member(WorkerId worker, long incarnation, Origin origin) {}

  /**
   * Where a worker stands.
   *
   * @param current false if it has been declared dead, and must register again
   * @param coordinator the incarnation that answered
   * @param coordinators all that are alive
   * @param deadWorkers for whose answers nobody should wait
   */
  record Standing(
      boolean current, long coordinator, List<Address> coordinators, List<WorkerId> deadWorkers) {}

  /**
   * The catalog's word on what a worker may delete.
   *
   * @param dead files that nothing will ever need again
   * @param givenUp copies whose deletion must be confirmed, quoting {@code asOf}
   * @param suspects attempts whose files may have died since the last verdict
   */
  record Verdict(long asOf, List<FileId> dead, List<FileId> givenUp, List<Long> suspects) {}

  /** The incarnations of which a coordinator has heard nothing for too long. */
  record Testimony(long coordinator, Set<Long> silent) {}

  /** Starts a new incarnation, which must report its inventory before it serves. */
  Member register(Registration registration);

  /** The files are those synced on its disk, listed after it registered. */
  Standing reportInventory(Member member, List<FileId> files);

  /** Vouches too for the coordinators that the worker has {@code reached} since its last beat. */
  Standing heartbeat(Member member, List<Long> reached, WorkerLoad load);

  /**
   * The worker must hold these files, synced: it is credited with those that it was not known to.
   *
   * @param asOf of a verdict from before it looked, or its incarnation. The question may arrive so
   *     late that the files have been discarded since, and then it earns no credit.
   */
  Verdict findGarbage(Member member, long asOf, List<FileId> files);

  void confirmDiscarded(Member member, long asOf, List<FileId> files);

  /** Asked by a coordinator that is about to declare a node dead. */
  Testimony consult();
}
