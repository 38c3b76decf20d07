package io.stowage.worker.exchange;

import io.stowage.execution.operator.Cancellation;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.Workers;
import io.stowage.worker.held.HoldingSpace;
import io.stowage.worker.held.Holdings;
import io.stowage.worker.transfer.TransferScheduler;

/**
 * The services that the receiving side of a stage's exchanges uses.
 *
 * @param workers all workers, including this one, which is reached without a socket
 * @param holdings the attempt's task outputs on this worker
 */
public record Surroundings(
    WorkerId self,
    Workers workers,
    Holdings holdings,
    InterruptedDownloads interrupted,
    HoldingSpace space,
    TransferScheduler transfers,
    Cancellation cancellation) {}
