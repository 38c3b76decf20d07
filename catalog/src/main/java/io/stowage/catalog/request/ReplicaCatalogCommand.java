package io.stowage.catalog.request;

import io.stowage.catalog.reply.GarbageFileList;
import java.util.List;
import java.util.OptionalLong;

/**
 * Commands that change which workers hold published files. Each replies with the number of
 * replicas, or of backups, that it affected.
 */
public sealed interface ReplicaCatalogCommand extends CatalogCommand<Integer> {
  /** Records new replicas that have been synced, such as third replicas and repairs. */
  record AddReplicas(List<ReplicaReport> copies) implements ReplicaCatalogCommand {}

  /**
   * Revokes replicas that are damaged or missing, if another holder of the file serves. Where a
   * report names the holder that was read, it must be that one.
   */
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

  /**
   * Makes the worker a holder again of those {@linkplain GarbageFileList#recalled() recalled}
   * replicas that it has read and found intact.
   */
  record ReinstateReplicas(ReplicaReport copies) implements ReplicaCatalogCommand {}

  /**
   * Suspends or resumes the collection of garbage. A restore suspends it, and so does a backup
   * before cluster version 5.
   */
  record SuspendGarbageCollection(boolean suspended) implements ReplicaCatalogCommand {}

  /** Pins the current version of every published table for a backup of this very state. */
  record PinBackup(long backup) implements ReplicaCatalogCommand {}

  /**
   * Likewise, under a name, so that only a backup or a release of that name frees it.
   *
   * @param replacesNamesakes whether others of that name are freed at once, or by {@link
   *     NameBackup}
   */
  record PinNamedBackup(long backup, String name, boolean replacesNamesakes)
      implements ReplicaCatalogCommand {}

  /**
   * Unpins the backups without names that were begun before this one, now that it has been saved,
   * or else all. Rejected if that one is no longer pinned.
   */
  record ReleaseBackups(OptionalLong before) implements ReplicaCatalogCommand {}

  /**
   * Keeps a backup under a name, in place of any other that has it. Rejected if it is no longer
   * pinned.
   *
   * @param keepsFiles false once its files have been copied out of the cluster
   * @param lastWholeAt present if the copy has failed: the time of the last whole one, or 0
   */
  record NameBackup(long backup, String name, boolean keepsFiles, OptionalLong lastWholeAt)
      implements ReplicaCatalogCommand {
    public NameBackup(long backup, String name, boolean keepsFiles) {
      this(backup, name, keepsFiles, OptionalLong.empty());
    }
  }

  /** Unpins and forgets the backup of this name, if there is one. */
  record ReleaseNamedBackup(String name) implements ReplicaCatalogCommand {}
}
