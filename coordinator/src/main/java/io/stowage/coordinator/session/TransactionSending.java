package io.stowage.coordinator.session;

import io.stowage.catalog.job.KeptReplies;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.StatementRequest;

/**
 * One sending of a transaction. The claim of its key decides, before its first statement, whether
 * it is a run or a replay, and it stays that to its end. A transaction without a key is a run.
 */
sealed interface TransactionSending permits TransactionRun, TransactionReplay {
  /** The request has the transaction's key, if there is one. */
  StatementReply query(StatementRequest request);

  /** Whether a transaction's first write counts as one to a temporary table. */
  default boolean startsWithTemporary(StatementRequest write) {
    return TransactionWorkspace.isTemporary(write.statement());
  }

  /** The write's number is as in {@link KeptReplies}. */
  StatementReply write(StatementRequest request, int number);

  /** The settings have the transaction's key, if there is one. */
  void commit(JobSettings settings, SubmissionFingerprint fingerprint);
}
