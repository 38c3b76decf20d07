package io.stowage.catalog.state;

import io.stowage.catalog.job.JobCrashHistory;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Gives the jobs of dead coordinators to live ones, and counts the crashes that each job has seen.
 */
final class JobTakeovers {
  private final NodeRegistry nodes;
  private final JobRecordStore jobStore;
  private final AttemptRegistry attempts;
  private final JobEnder ender;

  JobTakeovers(CatalogStores stores, AttemptRegistry attempts, JobEnder ender) {
    nodes = stores.nodes();
    jobStore = stores.jobStore();
    this.attempts = attempts;
    this.ender = ender;
  }

  List<JobRecord> takeOver(JobCatalogCommand.TakeOver command, CatalogTime now) {
    if (!nodes.isAlive(command.newOwner())) {
      return List.of();
    }
    // A waiting job must not take the place in a pool of one that is still to be taken over.
    boolean runningFirst = nodes.clusterVersion() >= SoftwareRelease.RUNNING_FIRST_VERSION;
    for (JobRecord orphan :
        jobStore.unfinished().stream()
            .filter(job -> !nodes.isAlive(job.owner()))
            .sorted(Comparator.comparing(job -> runningFirst && job.attempt().isEmpty()))
            .limit(Math.max(0, command.limit()))
            .toList()) {
      JobRecord suspect =
          orphan.crashHistory().accountsFor(orphan.owner()) ? orphan : noteLostOwner(orphan, now);
      if (!suspect.ended()) {
        suspect.liveAttempt().ifPresent(attempts::close);
        jobStore.update(suspect.ownedBy(command.newOwner()));
      }
    }
    return jobStore.unfinished().stream()
        .filter(job -> job.wasTakenOver() && job.owner().equals(command.newOwner()))
        .toList();
  }

  private JobRecord noteLostOwner(JobRecord orphan, CatalogTime now) {
    JobRecord suspect = noteDeath(orphan, now);
    return suspect.withCrashHistory(
        suspect
            .crashHistory()
            .afterTakeover(Optional.of(orphan.owner()).filter(_ -> takesDeathsBack())));
  }

  /** The process of this incarnation has registered again, so no job can have killed it. */
  void takeBackDeathOf(CoordinatorId survivor) {
    for (JobRecord job : List.copyOf(jobStore.unfinished())) {
      if (takesDeathsBack()
          && (job.owner().equals(survivor) || job.crashHistory().accountsFor(survivor))) {
        jobStore.update(job.withCrashHistory(job.crashHistory().afterReturnOf(survivor)));
      }
    }
  }

  private boolean takesDeathsBack() {
    return nodes.clusterVersion() >= SoftwareRelease.WRONG_DEATHS_VERSION;
  }

  JobRecord isolate(JobCatalogCommand.Isolate command, CatalogTime now) {
    JobRecord job = jobStore.get(command.job());
    boolean isLate =
        job.attempt().stream()
            .anyMatch(latest -> latest.turn() >= command.turn().orElse(Integer.MAX_VALUE));
    if (!job.ended()
        && !isLate
        && isCurrent(command.isolations(), job)
        && job.owner().equals(command.owner())
        && !job.crashHistory().mustWait(now.millis())
        && jobStore.unfinished().stream().noneMatch(other -> other.crashHistory().isolated())) {
      jobStore.update(
          job.withCrashHistory(
              command.isolations().isPresent()
                  ? job.crashHistory().inNextIsolation()
                  : job.crashHistory().inIsolation()));
    }
    return jobStore.get(job.id()).abridgedTo(0);
  }

  JobRecord endIsolation(JobCatalogCommand.EndIsolation command) {
    JobRecord job = jobStore.get(command.job());
    if (!job.ended()
        && job.owner().equals(command.owner())
        && isCurrent(command.isolations(), job)) {
      JobCrashHistory history = job.crashHistory();
      jobStore.update(
          job.withCrashHistory(
              command.isolations().isPresent() && history.isolated()
                  ? history.acquitted()
                  : history.outOfIsolation()));
    }
    return jobStore.get(job.id()).abridgedTo(0);
  }

  JobRecord reportCrash(JobCatalogCommand.ReportCrash command, CatalogTime now) {
    JobRecord job = jobStore.get(command.job());
    if (job.liveAttempt().filter(live -> live.number() == command.attempt()).isPresent()
        && isCurrent(command.isolations(), job)) {
      noteDeath(job, now);
    }
    return jobStore.get(job.id()).abridgedTo(0);
  }

  /** Commands in logs before cluster version 8 have no count. */
  private static boolean isCurrent(Optional<Integer> isolations, JobRecord job) {
    return isolations.stream().allMatch(count -> count == job.crashHistory().isolations());
  }

  private JobRecord noteDeath(JobRecord job, CatalogTime now) {
    if (job.crashHistory().isOnLastTry()) {
      return ender.endFromAfar(
          job, JobState.FAILED, JobCrashHistory.TOO_MANY_CRASHES, JobMetrics.NONE, now);
    }
    JobRecord suspect = job.withCrashHistory(job.crashHistory().afterDeath(now.millis()));
    jobStore.update(suspect);
    return suspect;
  }
}
