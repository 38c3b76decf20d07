package io.stowage.coordinator.session;

import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.JobSubmissionCodec;
import io.stowage.coordinator.request.RepeatCheck;
import io.stowage.model.error.StowageException;
import io.stowage.sql.statement.SqlStatement;
import java.util.Optional;

/**
 * A transaction of a declared batch that ends in ROLLBACK. It leaves its number to the next part,
 * whose replies its repeat must not get. So an empty job keeps its own under another key:
 *
 * <pre>
 * BEGIN; UPDATE ...; ROLLBACK     "k (batch part 2) (rollback 1 of DIGEST)"
 * INSERT ...                      "k (batch part 2)"
 * </pre>
 *
 * The digest is that of its first statement, since a repeat may do without the transaction.
 *
 * @param number how many were rolled back before it under the same part's number
 */
record RolledBackPart(int number, KeyOutcomes outcomes, TransactionWorkspace workspace) {
  /** The record of an earlier sending. */
  Optional<RepeatCheck> find(String part, SqlStatement first) {
    String key = keyOf(part, first);
    return outcomes
        .holderOf(key)
        .filter(holder -> holder.job().state() == JobState.DONE)
        .map(holder -> new RepeatCheck(key, holder));
  }

  String keyOf(String part, SqlStatement first) {
    return KeyedBatch.partOf(
        part, "rollback %d of %s".formatted(number + 1, JobSubmissionCodec.digestOf(first.text())));
  }

  /** Discards the run's writes, and keeps its replies. */
  void keep(
      String key, TransactionRun run, JobSettings settings, SubmissionFingerprint fingerprint) {
    workspace.slot().close();
    try {
      if (outcomes.claim(key, workspace).isEmpty()) {
        run.commit(settings.withKey(Optional.of(key)), fingerprint);
      }
    } catch (StowageException _) {
      // A ROLLBACK cannot fail. A repeat is then compared with the next part, and stores nothing
      // twice.
    }
  }
}
