package io.stowage.coordinator.session;

import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.SessionScope;
import io.stowage.sql.statement.SqlStatement;
import java.util.Optional;
import java.util.function.Function;

/**
 * Runs statements within a transaction's workspace, where its writes stay private until COMMIT.
 * None of them has a key, since it could be confirmed and then lost.
 */
record TransactionWorkspace(
    WorkspaceSlot slot,
    TransactionChanges changes,
    Function<StatementRequest, StatementReply> job) {
  /** Whether a write changes nothing but temporary tables and views. */
  static boolean isTemporary(SqlStatement write) {
    return write.changes().stream().allMatch(ObjectNames::isTemporary);
  }

  StatementReply read(StatementRequest request) {
    return job.apply(request.with(within(request.jobSettings(), Optional.empty())));
  }

  StatementReply write(StatementRequest request) {
    slot.open();
    return changes.runPrivately(() -> read(request));
  }

  /** Publishes the writes, if there is a workspace, and closes that whatever comes of it. */
  void commit(JobSettings settings, Optional<SubmissionFingerprint> fingerprint) {
    if (slot.number() != 0) {
      StatementRequest commit =
          StatementRequest.commit(within(settings, settings.key()), fingerprint);
      slot.closeBy(() -> job.apply(commit));
    }
  }

  /** The same settings, for a job that sees the transaction's writes. */
  JobSettings within(JobSettings settings, Optional<String> key) {
    return settings
        .within(
            new SessionScope(settings.scope().temporary(), slot.number()), settings.resolution())
        .withKey(key);
  }
}
