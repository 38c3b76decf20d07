package io.stowage.worker.core;

import io.stowage.execution.task.Facilities;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.TempQuota;
import io.stowage.model.limit.TempSpace;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.Fault;
import io.stowage.protocol.link.Failures;
import io.stowage.protocol.link.Pending;
import io.stowage.protocol.link.Workers;
import io.stowage.protocol.rpc.Causes;
import io.stowage.storage.store.DamagedFileException;
import io.stowage.worker.held.HoldingSpace;
import io.stowage.worker.replica.Replicator;
import io.stowage.worker.slot.Slots;
import io.stowage.worker.transfer.TransferScheduler;

/**
 * The worker-wide services that the execution of every stage uses.
 *
 * @param awaitedTransfers the downloads and copies that tasks are waiting for
 */
record Workshop(
    WorkerId self,
    Workers workers,
    Facilities facilities,
    HoldingSpace space,
    TempSpace tempSpace,
    TransferScheduler transfers,
    Slots slots,
    Replicator replicator,
    Pending awaitedTransfers,
    Observers observers) {

  /** The same, with temporary files that count against a user's quota. */
  Workshop under(TempQuota quota) {
    TempSpace.Account account = tempSpace.accountFor(quota);
    return new Workshop(
        self,
        workers,
        facilities.chargedTo(account),
        space.chargedTo(account),
        tempSpace,
        transfers,
        slots,
        replicator,
        awaitedTransfers,
        observers);
  }

  /** Classifies a failure on this worker, so that the coordinator knows what to retry. */
  Fault faultOf(Throwable failure) {
    StowageException known = Causes.explain(failure);
    return known instanceof DamagedFileException damage
        ? new Fault.BadCopy(damage.file(), String.valueOf(damage.getMessage()))
        : Failures.faultOf(known, self);
  }
}
