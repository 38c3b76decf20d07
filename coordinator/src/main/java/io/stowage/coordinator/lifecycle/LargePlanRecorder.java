package io.stowage.coordinator.lifecycle;

import io.stowage.catalog.job.JobRecord;
import io.stowage.coordinator.catalogclient.JobCatalogClient;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.PlanningMemory;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Records a job with a key as soon as its plan grows large, and not only when it begins. Should the
 * plan kill this coordinator, its client sends it to the next. That one then finds the key and
 * stops planning, and the catalog counts the job's crashes and ends it after a few.
 */
final class LargePlanRecorder {
  private static final long LARGE_BYTES = 4 << 20;

  private final JobCatalogClient jobClient;
  private boolean mustRecord;
  private Optional<JobRecord> earlier = Optional.empty();
  private Optional<StowageException> failure = Optional.empty();

  LargePlanRecorder(JobCatalogClient jobClient, boolean hasKey) {
    this.jobClient = jobClient;
    this.mustRecord = hasKey;
  }

  <T> T during(Supplier<T> planning) {
    return PlanningMemory.observedBy(this::observe, planning);
  }

  /** For planning that has failed: the job that has the key, if that is why. */
  JobRecord earlierJobOrThrow(StowageException error) {
    // The binder rewraps errors, and one from the catalog must keep its class.
    return earlier.orElseThrow(() -> failure.orElse(error));
  }

  private void observe(long bytes) {
    if (mustRecord && bytes >= LARGE_BYTES) {
      mustRecord = false;
      try {
        earlier = jobClient.submit();
      } catch (StowageException e) {
        failure = Optional.of(e);
        throw e;
      }
    }
    if (earlier.isPresent()) {
      throw new StowageException(SqlState.QUERY_CANCELED, "the job has been recorded before");
    }
  }
}
