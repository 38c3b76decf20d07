package io.stowage.protocol.link;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.rpc.NodeAddress;
import java.util.Optional;

/** Looks up the addresses of workers. It is used for every call, so it must be quick. */
@FunctionalInterface
public interface WorkerDirectory {
  /** A directory without addresses, for messages whose receiver calls no worker. */
  WorkerDirectory EMPTY = _ -> Optional.empty();

  /** Empty for a worker that is unknown, or known to be dead. */
  Optional<NodeAddress> addressOf(WorkerId worker);

  /**
   * Whether the worker was dead according to the latest heartbeat reply, which may be a second old.
   * It may have returned since.
   */
  default boolean isDeclaredDead(WorkerId worker) {
    return false;
  }

  /**
   * Whether the worker's heartbeats were overdue according to the latest heartbeat reply. Calls to
   * such a worker are given up early. A coordinator hedges its calls instead, so it answers false.
   */
  default boolean isSilent(WorkerId worker) {
    return false;
  }

  /** Whether that reply called it silent or slow, so that no write should wait for it alone. */
  default boolean isLagging(WorkerId worker) {
    return false;
  }
}
