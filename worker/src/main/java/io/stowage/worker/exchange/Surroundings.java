package io.stowage.worker.exchange;

import io.stowage.execution.operator.Cancellation;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.Workers;
import io.stowage.worker.held.HoldingSpace;
import io.stowage.worker.held.Holdings;
import io.stowage.worker.transfer.TransferScheduler;

/**
 * What the receiving end of a stage works with.
 *
 * @param workers this one included, which is reached without a socket
 * @param holdings the attempt's pieces on this worker
 */
public record Surroundings(
    WorkerId self,
    Workers workers,
    Holdings holdings,
    InterruptedDownloads interrupted,
    HoldingSpace space,
    TransferScheduler transfers,
    Cancellation cancellation) {}
