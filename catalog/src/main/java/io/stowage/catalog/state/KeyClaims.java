package io.stowage.catalog.state;

import io.stowage.catalog.history.IdempotencyKeyStore;
import io.stowage.catalog.job.HeldFailure;
import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.KeyHolder;
import io.stowage.catalog.reply.ClaimReply;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.WorkspaceCommand;
import io.stowage.catalog.schema.TransactionCommitter;
import io.stowage.catalog.schema.WorkspaceRegistry;
import io.stowage.catalog.time.CatalogTime;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Lets only the latest sending of a key be published. A transaction claims its key before its first
 * statement, and a job that is sent by itself does so with the command that records it.
 *
 * <pre>
 * A: SET job_key = 'k'; BEGIN; INSERT ...    granted
 * B: the same                                granted, and A is rolled back
 * A: COMMIT                                  40003
 * B: COMMIT                                  published
 * A: the same again                          taken: A gets the replies that B got
 * </pre>
 *
 * @param recordHeldFailures makes the errors of the claims that have ended the outcomes of their
 *     keys
 */
record KeyClaims(
    JobRecordStore jobStore,
    WorkspaceRegistry workspaces,
    NodeRegistry nodes,
    Consumer<CatalogTime> recordHeldFailures) {
  ClaimReply claim(JobCatalogCommand.ClaimKey command, CatalogTime now) {
    JobSubmission sending = command.sending();
    Optional<JobFailure> lost = errorIfRolledBack(sending, now);
    if (lost.isPresent()) {
      return new ClaimReply.RolledBack(lost.get());
    }
    fenceOthers(sending, now);
    Optional<KeyHolder> holder = holderOf(sending, now);
    if (holder.isPresent()) {
      return new ClaimReply.Taken(
          jobStore.withResults(holder.get(), workspaces.namespaceOf(sending).objects()));
    }
    long workspace =
        sending
            .transaction()
            .orElseGet(
                () ->
                    workspaces.apply(
                        new WorkspaceCommand.OpenWorkspace(
                            sending.token(), sending.coordinator())));
    if (workspace == 0) {
      return new ClaimReply.CoordinatorFenced();
    }
    workspaces.claimKey(workspace, IdempotencyKeyStore.digest(sending).orElseThrow());
    workspaces.holdFailure(
        workspace, command.error().map(error -> new HeldFailure(sending, error)));
    return new ClaimReply.Granted(workspace);
  }

  /** A sending whose transaction has been rolled back can neither take its key nor use it up. */
  Optional<JobFailure> errorIfRolledBack(JobSubmission sending, CatalogTime now) {
    if (sending.transaction().isEmpty()
        || !new TransactionCommitter(workspaces.namespaceOf(sending)).isLost()) {
      return Optional.empty();
    }
    Optional<KeyHolder> holder = holderOf(sending, now);
    boolean isClaimed =
        holder.isEmpty()
            && !workspaces.claimantsOf(IdempotencyKeyStore.digest(sending).orElseThrow()).isEmpty();
    return Optional.of(
        holder
            .flatMap(own -> own.job().failure())
            .orElse(isClaimed ? JobFailure.TAKEN_OVER : JobFailure.LOST_TRANSACTION));
  }

  /** Rolls back the other sendings of a key. That of a dead coordinator harms none. */
  void fenceOthers(JobSubmission sending, CatalogTime now) {
    if (nodes.isAlive(sending.coordinator())) {
      workspaces.closeClaimants(IdempotencyKeyStore.digest(sending).orElseThrow(), sending);
      recordHeldFailures.accept(now);
    }
  }

  private Optional<KeyHolder> holderOf(JobSubmission sending, CatalogTime now) {
    return jobStore.holderOf(sending.principal(), sending.key().orElseThrow(), now);
  }
}
