package io.stowage.coordinator.lifecycle;

import io.stowage.catalog.job.JobRecord;
import io.stowage.coordinator.catalogclient.JobCatalogClient;
import io.stowage.coordinator.engine.PoisonJobDetector;
import io.stowage.coordinator.request.StatementCancellation;
import java.util.Optional;

/**
 * One job's use of the cluster's turn for suspects. A job that is suspected of crashing
 * coordinators keeps it from the start of an attempt. Any other has it only for its suspect tasks.
 */
final class JobIsolation implements PoisonJobDetector.Isolation {
  private final JobCatalogClient jobClient;
  private final JobMonitor monitor;
  private final StatementCancellation cancellation;
  private volatile Optional<JobRecord> verdict = Optional.empty();
  private volatile long attempt;

  JobIsolation(JobCatalogClient jobClient, JobMonitor monitor, StatementCancellation cancellation) {
    this.jobClient = jobClient;
    this.monitor = monitor;
    this.cancellation = cancellation;
  }

  void begun(long number) {
    attempt = number;
  }

  /** The job, if it was found to have ended or to be another coordinator's. */
  Optional<JobRecord> verdict() {
    return verdict;
  }

  @Override
  public boolean await() {
    if (!jobClient.isIsolated()) {
      monitor.log("goes on in isolation, because nodes crashed while they ran it");
      verdict =
          monitor.waiting(
              () -> "its turn to run as the only job that is suspected of crashing workers",
              () -> jobClient.awaitIsolation(cancellation));
    }
    return verdict.isEmpty();
  }

  @Override
  public void reportCrash() {
    jobClient.reportCrash(attempt);
  }

  @Override
  public void end() {
    if (!jobClient.isSuspect()) {
      jobClient.endIsolation();
    }
  }
}
