package io.stowage.worker.core;

import io.stowage.execution.memory.MemoryPool;
import io.stowage.execution.task.SharedWorkerResources;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.TempQuota;
import io.stowage.model.limit.TempSpaceTracker;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.link.PendingFutures;
import io.stowage.protocol.link.TaskFaultClassifier;
import io.stowage.protocol.link.WorkerApiProvider;
import io.stowage.protocol.rpc.FailureUnwrapper;
import io.stowage.storage.store.DamagedFileException;
import io.stowage.worker.output.TaskOutputMemoryBudget;
import io.stowage.worker.output.UnreportedSpills;
import io.stowage.worker.replica.OutputFileReplicator;
import io.stowage.worker.scheduler.TaskScheduler;
import io.stowage.worker.transfer.LinkPressure;
import io.stowage.worker.transfer.TransferScheduler;

/**
 * The worker-wide services that the execution of every stage uses.
 *
 * @param awaitedTransfers the downloads and copies that tasks are waiting for
 */
record StageExecutionServices(
    WorkerId self,
    WorkerApiProvider workers,
    SharedWorkerResources resources,
    TaskOutputMemoryBudget space,
    TempSpaceTracker tempSpace,
    TransferScheduler transfers,
    LinkPressure pressure,
    TaskScheduler scheduler,
    OutputFileReplicator replicator,
    PendingFutures awaitedTransfers,
    OperatorObserverFactory observers,
    WorkerResourceSpec spec) {

  /**
   * The same, with temporary files that count against a user's quota, and a job's view of memory.
   */
  StageExecutionServices chargedTo(TempQuota quota, MemoryPool memory, UnreportedSpills spills) {
    TempSpaceTracker.UserAllowance allowance = tempSpace.accountFor(quota);
    return new StageExecutionServices(
        self,
        workers,
        resources.chargedTo(allowance, memory),
        space.chargedTo(allowance, spills, pressure),
        tempSpace,
        transfers,
        pressure,
        scheduler,
        replicator,
        awaitedTransfers,
        observers,
        spec);
  }

  /** Classifies a failure on this worker, so that the coordinator knows what to retry. */
  TaskFault faultOf(Throwable failure) {
    StowageException known = FailureUnwrapper.unwrap(failure);
    return known instanceof DamagedFileException damage
        ? new TaskFault.BadReplica(damage.file(), String.valueOf(damage.getMessage()))
        : TaskFaultClassifier.faultOf(known, self);
  }
}
