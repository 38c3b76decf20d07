package io.stowage.catalog.request;

import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.node.Worker;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.origin.Origin;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.version.Release;
import java.util.List;

/**
 * Nodes coming and going. Heartbeats are not among these: coordinators watch them, and tell the
 * catalog what they conclude.
 */
public sealed interface NodeCommand<R> extends Command<R> {
  /**
   * Shows which catalog a node has joined before, and is rejected unless that is this one. If it is
   * an earlier one, this one should never have been founded, and rejects every request from then
   * on.
   */
  record Present(Origin remembered) implements NodeCommand<Origin> {}

  /**
   * Starts a new incarnation, which is joining. The copies and receipts of earlier ones stop
   * counting.
   *
   * @param token unique to this registration
   */
  record RegisterWorker(WorkerSpec spec, String token) implements NodeCommand<Worker> {}

  /**
   * Lets a joining worker serve, as the holder of exactly those live files that it has. Answers
   * with the worker as it then is: if that is another incarnation, or dead, it must register again.
   *
   * @param files listed after the incarnation was issued
   */
  record ReportInventory(WorkerId worker, long incarnation, List<FileId> files)
      implements NodeCommand<Worker> {}

  /** Declares one incarnation dead. Its place in copysets is kept until a {@link Rebalance}. */
  record DeclareWorkerDead(WorkerId worker, long incarnation) implements NodeCommand<Worker> {}

  /**
   * Takes a worker out of its copysets, so that repair empties it; or, with {@code leaving} false,
   * lets it back in.
   */
  record Drain(WorkerId worker, boolean leaving) implements NodeCommand<Worker> {}

  /**
   * Gives away the places of workers that have not served for this long. Answers with the
   * topology's version.
   */
  record Rebalance(long patienceMs) implements NodeCommand<Long> {}

  /**
   * Starts a new incarnation. The jobs of earlier ones can be taken over.
   *
   * @param token unique to this registration
   */
  record RegisterCoordinator(
      String name, Address address, String machine, String token, Release release)
      implements NodeCommand<CoordinatorId> {
    /** For a coordinator of this process's own release. */
    public RegisterCoordinator(String name, Address address, String machine, String token) {
      this(name, address, machine, token, Release.CURRENT);
    }
  }

  /** Lets one incarnation's jobs be taken over. Answers with the topology's version. */
  record DeclareCoordinatorDead(CoordinatorId coordinator) implements NodeCommand<Long> {}

  /**
   * Lets the formats of a later cluster version be used, for good. Rejected unless every live
   * worker and coordinator supports it. Answers with the version then in force, which never falls.
   */
  record RaiseClusterVersion(int version) implements NodeCommand<Integer> {}
}
