package io.stowage.coordinator.lifecycle;

import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.KeyHolder;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.coordinator.catalogclient.CatalogUnreachableException;
import io.stowage.coordinator.catalogclient.JobCatalogClient;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.Optional;

/** Asks the catalog what has become of job keys, and records failures under them. */
record CatalogJobKeys(CoordinatorContext context, JobRecovery recovery) {
  /** See {@link StatementExecutor#recordFailure}. */
  Optional<KeyHolder> recordFailure(JobSubmission submission, StowageException failure) {
    JobCatalogClient jobClient = context.newJobClient(submission);
    try {
      JobRecord job = jobClient.abort(failure, JobMetrics.NONE);
      return jobClient.id().isPresent() ? Optional.empty() : Optional.of(KeyHolder.of(job));
    } catch (CatalogUnreachableException e) {
      recovery.end(jobClient, failure);
      if (submission.key().isPresent()) {
        throw e;
      }
      return Optional.empty();
    } catch (StowageException e) {
      if (submission.key().isEmpty()) {
        return Optional.empty();
      }
      if (!SubmissionFingerprint.isMismatch(e)) {
        throw e;
      }
      // The key's job differs from this record, if only by its parameters or rows.
      return Optional.of(
          holderOf(submission.principal(), submission.key().get())
              .orElseThrow(
                  () ->
                      new StowageException(
                          SqlState.STATEMENT_COMPLETION_UNKNOWN,
                          "another job had the key a moment ago; send this one again under the same key")));
    }
  }

  Optional<KeyHolder> holderOf(UserIdentity user, String key) {
    return context.catalog().call(new JobCatalogCommand.FindKeyHolder(user, key));
  }
}
