package io.stowage.worker.exchange;

import io.stowage.execution.operator.CancellationToken;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.WorkerApiProvider;
import io.stowage.worker.output.TaskOutputMemoryBudget;
import io.stowage.worker.output.TaskOutputStore;
import io.stowage.worker.transfer.TransferScheduler;

/**
 * The services that the receiving side of a stage's exchanges uses.
 *
 * @param workers all workers, including this one, which is reached without a socket
 * @param outputs the attempt's task outputs on this worker
 * @param forcesSavings whether fingerprints go first wherever they may, for tests
 */
public record ExchangeContext(
    WorkerId self,
    WorkerApiProvider workers,
    TaskOutputStore outputs,
    PartialDownloadCache interrupted,
    SenderCalls senders,
    TaskOutputMemoryBudget space,
    TransferScheduler transfers,
    CancellationToken cancellation,
    boolean forcesSavings) {}
