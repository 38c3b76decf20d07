package io.stowage.coordinator.job;

import io.stowage.catalog.job.Figures;
import io.stowage.catalog.job.Job;
import io.stowage.catalog.job.Submission;
import io.stowage.catalog.node.Coordinator;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.request.JobCommand;
import io.stowage.coordinator.admission.Gate;
import io.stowage.coordinator.order.Cancellation;
import io.stowage.coordinator.order.Order;
import io.stowage.coordinator.order.Submissions;
import io.stowage.coordinator.reply.RowStream;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/**
 * Finishes the jobs that no client thread is running: those of dead coordinators, and this
 * coordinator's own jobs whose outcome was left in doubt while the catalog was unreachable.
 */
final class Recovery implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(Recovery.class.getName());

  /** Adopted jobs run outside the queue, so only a few at a time. */
  private static final int MOST_ADOPTED = 16;

  private static final int MOST_IN_DOUBT = 10_000;
  private static final Duration PAUSE = Duration.ofMillis(250);

  /**
   * One takeover of a job. This coordinator may adopt the job again under a new incarnation while
   * the earlier adoption is still running.
   */
  private record Adoption(long job, CoordinatorId heir) {}

  private final Office office;
  private final Gate gate;
  private final ExecutorService threads =
      Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("recovery").factory());
  private final Set<Adoption> adopted = ConcurrentHashMap.newKeySet();
  private final Semaphore inDoubt = new Semaphore(MOST_IN_DOUBT);
  private final Semaphore resuming = new Semaphore(MOST_ADOPTED);

  /** The list of coordinators at the last time when no orphaned job was left. */
  private List<Coordinator> cleared = List.of();

  Recovery(Office office, Gate gate) {
    this.office = office;
    this.gate = gate;
  }

  /**
   * Takes over the jobs of dead coordinators. It writes to the log only after a coordinator has
   * come or gone, and only until no orphans are left.
   */
  void adoptOrphans() {
    List<Coordinator> coordinators = office.standing().topology().coordinators();
    int room = MOST_ADOPTED - adopted.size();
    CoordinatorId self = office.standing().self();
    if (coordinators.equals(cleared)
        || room <= 0
        || coordinators.stream().noneMatch(node -> node.alive() && node.id().equals(self))) {
      return;
    }
    int taken = 0;
    for (Job job : office.catalog().call(new JobCommand.TakeOver(self, room))) {
      Adoption adoption = new Adoption(job.id(), self);
      if (adopted.add(adoption)) {
        taken++;
        Docket docket = office.newJobClient(job.submission());
        docket.adopt(job);
        persist(
            () -> resume(job.submission(), docket, Instant.ofEpochMilli(job.submittedAt())),
            () -> adopted.remove(adoption));
      }
    }
    cleared = taken < room ? coordinators : cleared;
  }

  /**
   * Resolves a job whose client was told that its outcome is unknown: one with a key runs on, and
   * any other is cancelled.
   */
  void settle(Submission submission, Docket docket, Instant now) {
    if (submission.key().isPresent()) {
      pursue(docket, () -> resume(submission, docket, now));
    } else {
      end(
          docket,
          new StowageException(
              SqlState.QUERY_CANCELED,
              "the job was cancelled because it had no key, and its client was told that the catalog is unreachable"));
    }
  }

  /** Records a failure as soon as the catalog answers again. */
  void end(Docket docket, StowageException reason) {
    pursue(docket, () -> docket.abort(reason, Figures.NONE));
  }

  private void pursue(Docket docket, Runnable work) {
    if (!docket.wasSent() || threads.isShutdown()) {
      return;
    }
    if (!inDoubt.tryAcquire()) {
      LOGGER.log(
          System.Logger.Level.WARNING,
          "too many jobs are in doubt; one stays unfinished until this coordinator restarts");
      return;
    }
    persist(work, inDoubt::release);
  }

  /**
   * Runs a write to its end. Any other job fails, because it needs a client that is no longer
   * there.
   */
  private void resume(Submission submission, Docket docket, Instant now) {
    Optional<Order> order = selfContained(submission);
    if (order.isEmpty()) {
      docket.abort(
          new StowageException(
              SqlState.IO_ERROR,
              "the job was interrupted, and its input, its result or its very long statement was lost with its connection; send it again under a new key"),
          Figures.NONE);
      return;
    }
    resuming.acquireUninterruptibly();
    try {
      Life life =
          new Life(
              office, order.get(), Optional.empty(), docket, new Cancellation(), now, () -> {});
      if (life.live(gate.readmit(submission.user()))
          instanceof Step.Delivering(RowStream unwanted)) {
        unwanted.close();
      }
    } finally {
      resuming.release();
    }
  }

  private static Optional<Order> selfContained(Submission submission) {
    return submission
        .target()
        .filter(_ -> !submission.abridged())
        .map(_ -> Submissions.orderOf(submission))
        .filter(order -> order.input().isEmpty());
  }

  /** Retries for as long as the catalog is unreachable, because nobody else will end the job. */
  private void persist(Runnable work, Runnable afterwards) {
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
    } catch (Silence _) {
      return threads.isShutdown();
    } catch (StowageException _) {
      // The failure is the job's outcome, and has been recorded.
    }
    return true;
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
