package io.stowage.coordinator.lifecycle;

import com.google.common.base.Throwables;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.node.RegisteredCoordinator;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.coordinator.admission.AdmissionQueue;
import io.stowage.coordinator.catalogclient.CatalogUnreachableException;
import io.stowage.coordinator.catalogclient.JobCatalogClient;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.request.JobSubmissionCodec;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import io.stowage.sql.statement.SqlStatement;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Finishes the jobs that no client thread is running: those of dead coordinators, and this
 * coordinator's own jobs whose outcome was left in doubt while the catalog was unreachable.
 */
final class JobRecovery implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(JobRecovery.class.getName());

  /** Adopted jobs run outside the queue, so only a few at a time. */
  private static final int MOST_ADOPTED = 16;

  private static final int MOST_IN_DOUBT = 10_000;
  private static final Duration PAUSE = Duration.ofMillis(250);

  /**
   * One takeover of a job. This coordinator may adopt the job again under a new incarnation while
   * the earlier adoption is still running.
   */
  private record Adoption(long job, CoordinatorId newOwner) {}

  private final CoordinatorContext context;
  private final AdmissionQueue queue;
  private final ExecutorService threads =
      Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("recovery").factory());

  /** Jobs run on these, because the planning clock cannot read a virtual thread's time. */
  private final ExecutorService jobThreads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("resumed job").daemon().factory());

  private final Map<Adoption, JobCatalogClient> adopted = new ConcurrentHashMap<>();

  /**
   * The jobs that go through the queue after all, since they had yet to get a place in their pool.
   */
  private final Set<JobCatalogClient> queuedAgain = ConcurrentHashMap.newKeySet();

  private final Semaphore inDoubt = new Semaphore(MOST_IN_DOUBT);
  private final Semaphore resuming = new Semaphore(MOST_ADOPTED);

  /** The list of coordinators at the last time when no orphaned job was left. */
  private List<RegisteredCoordinator> cleared = List.of();

  JobRecovery(CoordinatorContext context, AdmissionQueue queue) {
    this.context = context;
    this.queue = queue;
  }

  /**
   * Takes over the jobs of dead coordinators. It writes to the log only after a coordinator has
   * come or gone, and only until no orphans are left.
   */
  void adoptOrphans() {
    List<RegisteredCoordinator> coordinators = context.clusterView().topology().coordinators();
    // A job that waits for a store outside the cluster, or for its pool, must not keep others from
    // being adopted.
    int room =
        MOST_ADOPTED
            - (int)
                adopted.values().stream()
                    .filter(it -> it.unsettledPublication().isEmpty() && !queuedAgain.contains(it))
                    .count();
    CoordinatorId self = context.clusterView().self();
    if (coordinators.equals(cleared)
        || room <= 0
        || coordinators.stream().noneMatch(node -> node.alive() && node.id().equals(self))) {
      return;
    }
    int taken = 0;
    // Jobs that were running take their places before those that were waiting can.
    List<JobRecord> orphans =
        context.catalog().call(new JobCatalogCommand.TakeOver(self, room)).stream()
            .sorted(Comparator.comparing(job -> job.attempt().isEmpty()))
            .toList();
    for (JobRecord job : orphans) {
      Adoption adoption = new Adoption(job.id(), self);
      JobCatalogClient jobClient = context.newJobClient(job.submission());
      if (adopted.putIfAbsent(adoption, jobClient) == null) {
        taken++;
        jobClient.adopt(job);
        Optional<AdmissionQueue.Ticket> place =
            job.attempt().map(_ -> queue.readmit(job.submission().user(), job.submission().pool()));
        retryUntilRecorded(
            () ->
                resume(job.submission(), jobClient, Instant.ofEpochMilli(job.submittedAt()), place),
            () -> {
              place.ifPresent(AdmissionQueue.Ticket::close);
              adopted.remove(adoption);
            });
      }
    }
    cleared = taken < room ? coordinators : cleared;
  }

  /**
   * Resolves a job whose client was told that its outcome is unknown: one with a key runs on, and
   * any other is cancelled.
   */
  void resolveInDoubt(JobSubmission submission, JobCatalogClient jobClient, Instant now) {
    if (submission.key().isPresent()) {
      finishInBackground(jobClient, () -> resume(submission, jobClient, now, Optional.empty()));
    } else {
      end(
          jobClient,
          new StowageException(
              SqlState.QUERY_CANCELED,
              "the job was cancelled because it had no key, and its client was told that its outcome is unknown"));
    }
  }

  /** Records a failure as soon as the catalog answers again, unless the job has published. */
  void end(JobCatalogClient jobClient, StowageException reason) {
    finishInBackground(
        jobClient,
        () -> {
          if (!new OutsidePublisher(context, jobClient).settle()) {
            jobClient.abort(reason, JobMetrics.NONE);
          }
        });
  }

  private void finishInBackground(JobCatalogClient jobClient, Runnable work) {
    if (jobClient.wasSent()) {
      finishInBackground(work);
    }
  }

  /** Repeats work until the catalog has answered it. */
  void finishInBackground(Runnable work) {
    if (threads.isShutdown()) {
      return;
    }
    if (!inDoubt.tryAcquire()) {
      LOGGER.log(
          System.Logger.Level.WARNING,
          "too many jobs are in doubt; one stays unfinished until this coordinator restarts");
      return;
    }
    retryUntilRecorded(work, inDoubt::release);
  }

  /**
   * Runs a write to its end. Any other job fails, because it needs a client that is no longer
   * there.
   */
  private void resume(
      JobSubmission submission,
      JobCatalogClient jobClient,
      Instant now,
      Optional<AdmissionQueue.Ticket> place) {
    if (new OutsidePublisher(context, jobClient).settle()) {
      return;
    }
    Optional<StatementRequest> order = selfContained(submission);
    if (order.isEmpty()) {
      // A refusal leaves the key free, so the client can send what was lost again under it.
      boolean keyed = submission.key().isPresent();
      jobClient.abort(
          new StowageException(
              keyed ? SqlState.INSUFFICIENT_RESOURCES : SqlState.IO_ERROR,
              "the job was interrupted, and its input, its result or its very long statement was lost with its connection; send it again"
                  + (keyed ? " under the same key" : "")),
          JobMetrics.NONE);
      return;
    }
    context
        .log()
        .write(
            jobClient.id(),
            submission.user(),
            "is resumed without its client, after its coordinator or the catalog was lost");
    String user = submission.user();
    String pool = jobClient.pool().orElse(submission.pool());
    if (!jobClient.hasBegun()
        && queue.limitsJobsOf(pool)
        && !order.get().jobSettings().isMaintenance()) {
      queuedAgain.add(jobClient);
      try {
        run(
            order.get(),
            jobClient,
            now,
            () -> queue.reenter(user, pool, order.get().jobSettings().urgency(), now));
      } finally {
        queuedAgain.remove(jobClient);
      }
    } else {
      resuming.acquireUninterruptibly();
      try {
        run(
            order.get(),
            jobClient,
            now,
            () ->
                place
                    .filter(AdmissionQueue.Ticket::mayRun)
                    .orElseGet(() -> queue.readmit(user, pool)));
      } finally {
        resuming.release();
      }
    }
  }

  private void run(
      StatementRequest request,
      JobCatalogClient jobClient,
      Instant now,
      Supplier<AdmissionQueue.Ticket> admission) {
    var cancellation = new StatementCancellation();
    var ended = new CompletableFuture<Boolean>();
    request
        .jobSettings()
        .timeout()
        .ifPresent(time -> cancellation.cancelAfter(time.minus(jobClient.age()), ended));
    try {
      JobLifecycle lifecycle =
          new JobLifecycle(
              context, request, Optional.empty(), jobClient, cancellation, now, () -> {});
      Future<AttemptOutcome.Final> outcome =
          jobThreads.submit(() -> lifecycle.runWhenAdmitted(admission.get()));
      if (outcome.get() instanceof AttemptOutcome.Delivering(Supplier<ResultRowStream> unwanted)) {
        unwanted.get().close();
      }
    } catch (ExecutionException e) {
      Throwables.throwIfUnchecked(Objects.requireNonNullElse(e.getCause(), e));
      throw new IllegalStateException(e);
    } catch (InterruptedException | RejectedExecutionException _) {
      throw CatalogUnreachableException.ofShutdown();
    } finally {
      ended.complete(true);
    }
  }

  private static Optional<StatementRequest> selfContained(JobSubmission submission) {
    boolean mayWrite = submission.target().isPresent() || submission.writesOutside();
    return Optional.of(submission)
        .filter(_ -> mayWrite && !submission.abridged())
        .map(JobSubmissionCodec::requestOf)
        .filter(
            request ->
                request.input().isEmpty()
                    && !usesTemporaryTables(request)
                    && !(request.statement() instanceof SqlStatement.CopyOut));
  }

  private static boolean usesTemporaryTables(StatementRequest request) {
    return request.jobSettings().scope().temporary() != 0
        && request.statement().names().anyMatch(ObjectNames::isTemporary);
  }

  /** Retries for as long as the catalog is unreachable, because nobody else will end the job. */
  private void retryUntilRecorded(Runnable work, Runnable afterwards) {
    threads.execute(
        () -> {
          try {
            while (!ends(work)) {
              Thread.sleep(PAUSE);
            }
          } catch (InterruptedException _) {
            // The coordinator is shutting down, and another will take the job over.
          } finally {
            afterwards.run();
          }
        });
  }

  private boolean ends(Runnable work) {
    try {
      work.run();
    } catch (CatalogUnreachableException _) {
      return threads.isShutdown();
    } catch (StowageException _) {
      // The failure is the job's outcome, and has been recorded.
    }
    return true;
  }

  @Override
  public void close() {
    threads.shutdownNow();
    jobThreads.shutdownNow();
  }
}
