package io.stowage.catalog.request;

import java.util.List;

/**
 * Commands that change which workers hold published files. Each replies with the number of replicas
 * that it affected.
 */
public sealed interface ReplicaCatalogCommand extends CatalogCommand<Integer> {
  /** Records new replicas that have been synced, such as third replicas and repairs. */
  record AddReplicas(List<ReplicaReport> copies) implements ReplicaCatalogCommand {}

  /** Revokes replicas that are damaged or missing, unless no other holder of the file serves. */
  record DropDamagedReplicas(List<ReplicaReport> copies) implements ReplicaCatalogCommand {}

  /**
   * Revokes replicas that are not needed, as long as their files keep a full set of live replicas,
   * with their deletion vectors. The sender must have had the replicas that remain verified.
   */
  record DropSurplusReplicas(List<ReplicaReport> copies) implements ReplicaCatalogCommand {}

  /**
   * Confirms that the worker has deleted its {@linkplain GarbageFileList#revoked() revoked}
   * replicas, so that it may be sent those files again.
   */
  record ConfirmDiscarded(ReplicaReport copies) implements ReplicaCatalogCommand {}

  /** Suspends or resumes the collection of garbage. A restore suspends it. */
  record SuspendGarbageCollection(boolean suspended) implements ReplicaCatalogCommand {}
}
