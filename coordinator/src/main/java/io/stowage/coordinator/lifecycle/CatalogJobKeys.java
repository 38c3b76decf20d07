package io.stowage.coordinator.lifecycle;

import io.stowage.catalog.history.IdempotencyKeyStore;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.KeyHolder;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.coordinator.catalogclient.CatalogUnreachableException;
import io.stowage.coordinator.catalogclient.JobCatalogClient;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.List;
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
    return context.clusterView().topology().clusterVersion() >= SoftwareRelease.KEY_OUTCOMES_VERSION
        ? context.catalog().call(new JobCatalogCommand.FindKeyHolder(user, key))
        : latestInHistory(user, key).map(KeyHolder::of);
  }

  /** An older catalog cannot be asked. The time of its newest job tells which keys have expired. */
  private Optional<JobRecord> latestInHistory(UserIdentity user, String key) {
    long expiry =
        context.catalog().call(new CatalogQuery.ListJobs(JobFilter.ALL, true, false, 1)).stream()
            .mapToLong(newest -> newest.submittedAt() - IdempotencyKeyStore.LIFE_MS)
            .findFirst()
            .orElse(0);
    var filter =
        new JobFilter(
            JobFilter.Range.ALL,
            new JobFilter.Range(expiry, Long.MAX_VALUE),
            List.of(key),
            List.of(user.name()),
            List.of(),
            List.of());
    return context
        .catalog()
        .jobs(new CatalogQuery.ListJobs(filter, true, true, CatalogQuery.MAX_PAGE))
        .filter(job -> filter.accepts(job) && job.submission().principal().equals(user))
        .filter(job -> job.state() != JobState.REFUSED)
        .findFirst();
  }
}
