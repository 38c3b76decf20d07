package io.stowage.catalog.request;

import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.placement.GroupMirrors;
import io.stowage.catalog.placement.PlacementChange;
import io.stowage.model.external.Location;
import io.stowage.model.table.Field;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.origin.CatalogOrigin;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.List;
import java.util.Optional;

/**
 * Commands that record nodes joining and leaving. Heartbeats are not commands: coordinators watch
 * them, and tell the catalog only their conclusions.
 */
public sealed interface MembershipCatalogCommand<R> extends CatalogCommand<R> {
  /**
   * Presents the origin of the catalog that a node has joined before, and is rejected unless that
   * is this catalog. If that catalog is an earlier one, this one was founded by mistake on empty
   * disks, and it rejects every request from then on.
   */
  record VerifyOrigin(CatalogOrigin remembered)
      implements MembershipCatalogCommand<CatalogOrigin> {}

  /**
   * Presents a number of the catalog's sequence that a node has been given. If this catalog has not
   * issued it, it has gone back in time, and it rejects every request from then on.
   */
  record VerifyNumber(long witnessed) implements MembershipCatalogCommand<Long> {}

  /**
   * Starts a new incarnation of a worker, in the state JOINING. The replicas of earlier
   * incarnations stop counting, and so do their confirmations of writes.
   *
   * @param token unique to this registration
   */
  record RegisterWorker(WorkerSpec spec, String token)
      implements MembershipCatalogCommand<RegisteredWorker> {}

  /**
   * Lets a joining worker serve, as the holder of exactly those live files that it has. Answers
   * with the worker in its resulting state: if that is another incarnation, or dead, it must
   * register again.
   *
   * <p>An inventory may come in pages. Each speaks only for its range of ids, and the worker serves
   * after the page whose range has no end.
   *
   * @param files listed after the incarnation was issued
   */
  record ReportInventory(
      WorkerId worker,
      long incarnation,
      List<FileId> files,
      Optional<FileId> from,
      Optional<FileId> before)
      implements MembershipCatalogCommand<RegisteredWorker> {
    /** A whole inventory. */
    public ReportInventory(WorkerId worker, long incarnation, List<FileId> files) {
      this(worker, incarnation, files, Optional.empty(), Optional.empty());
    }
  }

  /** Declares one incarnation dead. Its place in copysets is kept until a {@link Rebalance}. */
  record DeclareWorkerDead(WorkerId worker, long incarnation)
      implements MembershipCatalogCommand<RegisteredWorker> {}

  /**
   * Takes a worker out of its copysets, so that repair empties it; or, with {@code leaving} false,
   * lets it back in.
   *
   * @param checked whether to refuse if fewer than two other machines are up
   * @param emptied whether it has deleted all its replicas, so that no erasure need name it. That
   *     is taken for granted if it is down.
   */
  record Drain(WorkerId worker, boolean leaving, boolean checked, boolean emptied)
      implements MembershipCatalogCommand<RegisteredWorker> {
    public Drain(WorkerId worker, boolean leaving, boolean checked) {
      this(worker, leaving, checked, false);
    }

    public Drain(WorkerId worker, boolean leaving) {
      this(worker, leaving, false);
    }
  }

  /**
   * Reassigns the copyset places of workers that have not served for this long. Replies with the
   * topology's version.
   */
  record Rebalance(long patienceMs) implements MembershipCatalogCommand<Long> {}

  /**
   * Stores the first placement, or one that other commands have made due. It is ignored if the
   * topology has changed since it was computed. Replies with the topology's version.
   */
  record StorePlacement(long topologyVersion, PlacementChange change)
      implements MembershipCatalogCommand<Long> {}

  /**
   * Replaces the mirrors of all groups. Repair does the rest. Replies with the topology's version.
   */
  record SetMirrors(List<GroupMirrors> mirrors) implements MembershipCatalogCommand<Long> {}

  /**
   * Starts a new incarnation. The jobs of earlier ones can be taken over.
   *
   * @param token unique to this registration
   */
  record RegisterCoordinator(
      String name, NodeAddress address, String machine, String token, SoftwareRelease release)
      implements MembershipCatalogCommand<CoordinatorId> {
    /** For a coordinator of this process's own release. */
    public RegisterCoordinator(String name, NodeAddress address, String machine, String token) {
      this(name, address, machine, token, SoftwareRelease.CURRENT);
    }

    /** The token of a process's n-th registration. No other process may have that name. */
    public static String tokenOf(String process, int n) {
      return process + "/" + n;
    }

    /** Whether an earlier registration came from the same process, as far as its token says. */
    public boolean sharesProcessWith(String earlierToken) {
      int end = token.indexOf('/') + 1;
      return end > 0 && !token.equals(earlierToken) && token.regionMatches(0, earlierToken, 0, end);
    }
  }

  /** Lets one incarnation's jobs be taken over. Replies with the topology's version. */
  record DeclareCoordinatorDead(CoordinatorId coordinator)
      implements MembershipCatalogCommand<Long> {}

  /**
   * Only in logs of versions 1 to 5. It raised the version of a running cluster, unless a live node
   * did not support that.
   */
  record RaiseClusterVersion(int version) implements MembershipCatalogCommand<Integer> {}

  /**
   * The first command that a release logs in a catalog that an earlier one has stored. It keeps all
   * files until {@link FinalizeUpgrade}, and migrates the state. Replies with the version in force.
   *
   * @param encrypted the stored locations, with their options encrypted
   */
  record MigrateCluster(int version, List<Location> encrypted)
      implements MembershipCatalogCommand<Integer> {}

  /**
   * Lists a view of an earlier release with these fields, unless it has changed since it was read.
   * Replies whether it has them now.
   */
  record RetypeView(String name, long version, List<Field> fields)
      implements MembershipCatalogCommand<Boolean> {}

  /** Notes that every view has been bound again since the migration. Replies with the version. */
  record FinishRebinding() implements MembershipCatalogCommand<Integer> {}

  /** Gives up the backup from before the migration. Replies with the version. */
  record FinalizeUpgrade() implements MembershipCatalogCommand<Integer> {}
}
