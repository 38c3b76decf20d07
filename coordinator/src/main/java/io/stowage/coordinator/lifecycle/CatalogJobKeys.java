package io.stowage.coordinator.lifecycle;

import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.KeyHolder;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.coordinator.catalogclient.CatalogUnreachableException;
import io.stowage.coordinator.catalogclient.JobCatalogClient;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.RepeatCheck;
import io.stowage.coordinator.request.RepeatedReply;
import io.stowage.coordinator.request.StatementExecutor;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.StowageException;
import java.util.Optional;

/** Asks the catalog what has become of job keys, and records failures under them. */
record CatalogJobKeys(CoordinatorContext context, JobRecovery recovery) {
  /** See {@link StatementExecutor#recordFailure}. */
  Optional<KeyHolder> recordFailure(JobSubmission submission, StowageException failure) {
    JobCatalogClient jobClient = context.newJobClient(submission);
    try {
      var _ = jobClient.abort(failure, JobMetrics.NONE);
    } catch (CatalogUnreachableException e) {
      recovery.end(jobClient, failure);
      if (submission.key().isPresent()) {
        throw e;
      }
    } catch (StowageException e) {
      // The key's job may differ from this record, if only by its parameters or rows.
      if (submission.key().isPresent() && jobClient.holderOfKey().isEmpty()) {
        throw e;
      }
    }
    return jobClient.holderOfKey();
  }

  /**
   * A holder that has ended since it was found, with the rows that a repeated query needs. Throws
   * if it has written other tables.
   */
  KeyHolder withReplies(StatementRequest repeat, KeyHolder found, JobRecord ended) {
    JobSettings settings = repeat.jobSettings();
    new RepeatCheck(settings.key().orElseThrow(), found)
        .requireSameTargets(
            repeat.statement(), new CatalogSessionWorkspaces(context, recovery)::isPublished);
    return settings
        .key()
        .filter(_ -> RepeatedReply.isQuery(repeat.statement()))
        .flatMap(key -> holderOf(settings.user(), key))
        .filter(holder -> holder.job().id() == ended.id())
        .orElse(new KeyHolder(ended, found.sent()));
  }

  Optional<KeyHolder> holderOf(UserIdentity user, String key) {
    return context.catalog().call(new JobCatalogCommand.FindKeyHolder(user, key));
  }
}
