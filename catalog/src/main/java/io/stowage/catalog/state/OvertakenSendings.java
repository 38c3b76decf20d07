package io.stowage.catalog.state;

import com.google.protobuf.ByteString;
import io.stowage.catalog.history.IdempotencyKeyStore;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.schema.WorkspaceRegistry;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.schema.ObjectNames;
import java.util.List;
import java.util.Optional;

/**
 * Turns an open transaction into a repeat at the moment when another sending commits its key.
 *
 * <pre>
 * A: BEGIN; INSERT INTO t VALUES (1)       A sees one row in t
 * B: the same, and COMMIT                  A's copy of t is discarded, or A would see two
 * A: CREATE TEMP TABLE x AS TABLE t        x has one row, and A's COMMIT may keep it
 * </pre>
 */
record OvertakenSendings(JobRecordStore jobStore, WorkspaceRegistry workspaces) {
  boolean watch(JobCatalogCommand.WatchKey command, CatalogTime now) {
    ByteString key = IdempotencyKeyStore.digest(command.user().since(), command.key());
    boolean isOpen = workspaces.watchKey(command.transaction(), key);
    if (isOpen
        && jobStore
            .holderOf(command.user(), command.key(), now)
            .filter(holder -> holder.job().state() == JobState.DONE)
            .isPresent()) {
      overtake(command.transaction());
    }
    return isOpen;
  }

  /** An overtaken transaction may go on writing until its coordinator finds out. */
  void noteDone(JobRecord job) {
    Optional<Long> own = job.submission().transaction();
    IdempotencyKeyStore.digest(job.submission())
        .map(workspaces::watchersOf)
        .orElse(List.of())
        .stream()
        .filter(transaction -> !own.equals(Optional.of(transaction)))
        .forEach(this::overtake);
    own.filter(workspaces::isOvertaken).ifPresent(this::overtake);
  }

  private void overtake(long transaction) {
    workspaces.overtake(transaction);
    jobStore
        .privateWrites()
        .noteDiscarded(
            transaction,
            id ->
                jobStore
                    .find(id)
                    .get()
                    .flatMap(JobRecord::target)
                    .filter(ObjectNames::isTemporary)
                    .isEmpty());
  }
}
